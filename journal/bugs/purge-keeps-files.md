# PURGE kept the files of a REST catalog's table

- **Harm:** security
- **Found by:** the manual's own caveat, reproduced by an independent tester (a model)
- **Test:** `PurgeTest`

## How it showed

`DROP TABLE … PURGE` succeeded, and the rows that were to be erased stayed in the store.

## Cause

The word was parsed and ignored.

## Fix

0.5.0 passed it on as `purgeRequested`. But a gateway's late copy of that request could meet a newer table, and the catalog then deleted that one's files. It also spared no file that a job was reading.

Now no request asks for a purge. The drop saves the table's last metadata beside it while the table is in its transit, and deletes what that names afterwards (`RestDrop`).
The saved copy does not prove the drop, since a refused one puts the table back. So a leader that has not itself seen the catalog accept the drop first searches the catalog for the table's UUID.
A search on every `PURGE` would be simpler, but loads each table of the catalog, and nightly scripts purge their work tables many times.
