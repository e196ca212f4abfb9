# dbt's retry was missed if its comment came last

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing clients
- **Test:** `test_gateway.py`, `test_dbts_retry_is_known_by_a_comment_at_its_end`

## How it showed

With `query-comment: {append: true}`, a lost poll doubled an insert.

## Cause

The comment was looked for only at the start.

## Fix

It is found anywhere.
