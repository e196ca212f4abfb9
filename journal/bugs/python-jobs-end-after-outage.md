# Python's list of jobs ended early after a failed page

- **Harm:** wrong answer
- **Found by:** the author of the fix of `Rows`
- **Test:** `test_rows_end.py`

## How it showed

A reader that went on after `Unreachable` saw a normal end. Rows raised `RuntimeError` there.

## Cause

Both were generators, which an exception ends.

## Fix

One `Pager` serves jobs, rows and files, and asks for the failed page again.
