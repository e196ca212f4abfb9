# A cast to a date dropped a zone after AM or PM

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the binder and the kernels
- **Test:** `TimesTest.refusesWhatWouldBeLost`

## How it showed

`'2026-01-01 11:30:00 PM -06'::DATE` gave the first of January, as in DuckDB, though it is the second in UTC. With `-06:00` it was refused.

## Cause

A cast to `DATE` skips a time that it cannot read, unless it sees an offset there. It looked only for offsets with minutes.

## Fix

A last word after AM or PM is refused too, if it is an offset of whole hours or the name of a zone other than UTC.
Hours with a sign are not sought elsewhere, since `9-11` is a span.
