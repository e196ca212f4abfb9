# Snapshots shared a staging view

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing clients
- **Test:** `test_gateway.py`, `test_a_staging_view_with_docs_is_temporary`

## How it showed

With `persist_docs`, one project's rows entered another's history.

## Cause

The view was temporary only with a leading comment, and `as` right after its name.

## Fix

Its name alone decides.
