# Python's rows end early if they are read on after an outage

- **Harm:** wrong answer
- **Found by:** an independent tester (a model) of the clients and connectors
- **Test:** `test_rows_do_not_end_after_a_failed_fetch`

## How it showed
The pool had no leader between two pages, for longer than `patience_s`. The reader caught `Unreachable` and went on. The loop ended normally with 45,541 of 100,000 rows.

## Cause
An exception finishes the generator of pages, and `Rows` took the end of that for the end of the result.

## Fix
`Rows` ends only on a page that names no next one. After a failed fetch it raises, and says to read the result again. It does not resume at its offset.
