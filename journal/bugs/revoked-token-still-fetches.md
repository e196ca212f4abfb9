# A revoked token still fetched rows

- **Harm:** security
- **Found by:** an independent tester (a model), testing the guards between teams
- **Test:** `test_gateway.py`, `test_a_revoked_token_fetches_no_more_rows`

## How it showed

Both SQL ports gave it the rest of an open result.

## Cause

Rows that were read ahead were served with no check.

## Fix

Each fetch checks the token with the pool, which costs one request.
