# The leader's sums of CSV files grew with a scan's tasks

- **Harm:** a huge table could take much of the leader's memory
- **Found by:** the author of [these sums](../splits-add-up-csv.md)
- **Test:** `CsvSummariesTest`

## Cause
Each piece of a cut file leaves one record with the leader.

## Fix
A scan cuts its files into only as many pieces as make about 32 MiB of records. A file that is left whole has none.
The test weighs real records, and counts the pieces of a petabyte that is planned for 500,000 tasks:

| Columns | Bytes of a record | Before | Pieces now | Now |
|--:|--:|--:|--:|--:|
| 4 | 393 | 196 MB | 44,821 | 18 MB |
| 60 | 3,516 | 1.8 GB | 5,961 | 21 MB |
| 900 | 48,468 | 24 GB | 425 | 21 MB |

It costs parallelism: a few huge, wide files with no declared columns get fewer and longer tasks. The old test asked for one record for each file, which grows with the table too. The new one asks for a fixed number of bytes.

Four other ways were weighed, and none was built. Sending a file's pieces to one worker is an exchange of its own. Joining them on each worker helps only a file with more pieces than the job has workers.
The leader could ask only for files whose edge rows look like totals, but any row of long numbers does. And judging a cut file without sums would refuse clean files or pass reports.
