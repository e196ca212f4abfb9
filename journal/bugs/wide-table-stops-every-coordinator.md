# One wide `CREATE TABLE` stopped every coordinator

**Found by** an independent tester (a model), on the guards between teams.

**How it showed.** A list of 8,000 columns ran the leader out of heap. The change was logged, so each next leader went the same way.

**Cause.** `TableEdits` made one update for each column and each comment, and the library keeps a whole schema for each update.

**Fix.** `SchemaDraft` gathers the edits of different columns into one update. An edit that depends on an earlier one still begins another,
so the fields of all the versions that a statement makes are counted, and bounded. Work that crashes leaders all the same [is given up](restarts-blamed-on-planning.md).

**Not chosen.** A limit of 4,096 columns would have refused tables that 0.4.0 created, and left the square for `ALTER TABLE`. Forgetting each schema in between saves the heap, but not the time.

**Test.** `TableEditsTest`, which also compares random edits made together with the same made one by one.
