# A revocation that worked was reported as refused

- **Harm:** misleads
- **Found by:** an independent tester (a model), commits
- **Test:** `RequestsTest.everyCopyOfARequestGetsTheFirstAnswer`

## How it showed

With a slow store `token revoke` exited with 2, and one `token create` left three tokens.

## Cause

The repeat of a request was judged as a new one.

## Fix

A refusal is logged as a receipt, and yields to an earlier one. A token's secret is derived from the pool's secret and a seed in the receipt, so each copy gets the same one.
