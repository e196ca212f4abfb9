# dbt's comment in a string made a statement a retry

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing the fixes to clients and connectors
- **Test:** `test_gateway.py`, `test_dbts_comment_in_a_string_marks_no_retry`

## How it showed

Of two equal inserts of such a string, one added nothing. No release had this.

## Cause

The fix for appended comments searched the whole text.

## Fix

The search passes over strings, quoted names and line comments.
