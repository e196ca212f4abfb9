# The leader's sums of CSV files grow with a scan's tasks

- **Harm:** a huge table can take much of the leader's memory
- **Found by:** the author of [these sums](../splits-add-up-csv.md)
- **Test:** `CsvSummariesTest`, expected to fail
- **Open**

Joining a file's pieces on each worker would pass the test, which has one process. It was not built: on a large pool a file's pieces lie on different workers, so
about as many records would reach the leader. A bound needs the pieces sent to one worker for each file, which is an exchange of its own.

Three other ways were weighed, and none was built. Sums commute, so a worker could join pieces that are no neighbours, but that helps only a file with more pieces than the job has workers.
The leader could ask only for files whose edge rows look like totals, but any row of long numbers does. And judging a cut file without sums would refuse clean files or pass reports.
So a fix exists, the exchange, and has not been tried.
