# Rollbacks and tags

A bad load could be undone only by `INSERT OVERWRITE … VERSION AS OF`, which copies the table, and no statement could keep a snapshot from expiry.

Both are edits of a table's definition (`RefEdits`), so they take the path of `ALTER`: logged first, made with the job's receipt, and not made again by a leader that finds that receipt.

| Question | Choice |
|---|---|
| When is "the current snapshot" read, and the ancestry checked? | At the commit, on the version that it requires. At binding, a load that came in between would give a tag that matches no serial order |
| A REST catalog can require only where `main` points. After a rollback is itself undone, a late copy of its request would pass again | Like every `ALTER` there, it adds an empty snapshot whose id follows from the job. The copy is then refused. The price is that `history` shows one more snapshot than Spark's |
| A tag that races with the pool's own expiry, in a REST catalog | That empty snapshot moves `main`, which the expiry requires, so one of them looks again |
| Spark's procedures return the two snapshots' ids | A change of the catalog has no result, and none was added. `TABLE.history` has both |
