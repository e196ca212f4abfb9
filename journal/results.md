# Results as rows

Seeing three rows meant writing a file, and reading it with the store's keys.

A result is an ordinary output object, in a folder of `state` that no submission can name. So it has the commit protocol, its cancels and its sweeps unchanged, and any leader can serve it.
The log adds only the columns' names and types. A cursor is a byte offset, so the leader keeps nothing between pages, and a page can be asked for twice.

| Option | Why not |
|---|---|
| Send the rows to the leader, or keep them in a worker's run | They would be lost in a failover, or with that worker |
| Always store Parquet, and decode pages on the leader | A row group can take far more heap than a page, and each type's text would be written twice. CSV is only split there, and Arrow clients fetch the Parquet file whole |
| JSON numbers | Many parsers round integers over 2^53, and decimals |
| Expire a result in its job's sweep | The job's plans would stay in the log for the hour. A listing of the folder also finds the results that a restore has orphaned |

None of those was built. The size is checked from the number of parts before they are uploaded, and exactly after that. So a result that is far too large is still computed and sorted before its job fails.
