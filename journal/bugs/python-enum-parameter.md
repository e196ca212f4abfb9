# The Python client sent an enum's name for its value

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `test_requests.py`, `test_a_parameter_is_sent_as_its_value`

## How it showed

A member of `class Region(str, Enum)` that equals `north` was sent as `Region.NORTH`. The job succeeded with no rows.

## Cause

The client called `str`, which a subclass may override.

## Fix

An enum is unwrapped, and each value is written as its base type writes it. So are paths, and the `team` and `state` of `jobs`. Plain values keep
their text, so a key that an older client used still gives its job.
