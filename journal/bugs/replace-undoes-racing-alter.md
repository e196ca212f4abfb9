# A replacement that read its own table undid a racing `ALTER`

- **Harm:** a lost change of columns
- **Found by:** an independent tester (a model), of the part "promise"
- **Test:** `FolderRacesTest.aReplacementThatReadsItsTableUndoesNoAlter`, and `norDoesOneThatIsLikeItself`

## How it showed
`CREATE OR REPLACE TABLE t AS SELECT * FROM t` was writing its files when `ALTER COLUMN id AFTER p` succeeded. The table then had its old order, which neither serial order gives. An added column was lost likewise.

## Cause
Every other statement's commit required the schema that it was planned on. A replacement's required only that its columns would still get the ids which its files have.
A dropped or a renamed column changes those, so the tester's first script, with `DROP COLUMN`, passed.

## Fix
A replacement requires that schema too, as the manual says, and is otherwise run again. That costs a second run also to one that does not read its table.

A tester of the fix (a model) found that a script of 40 `ALTER COLUMN … COMMENT`, as dbt sends, then used up a replacement's ten tries. An `UPDATE` failed so too, by the older rule. Both succeeded in 0.4.0.
Now a comment is no change of the columns: no row depends on it, and a query copies none (`aCommentMakesNoStatementRunAgain`).

The same tester found that `CREATE OR REPLACE TABLE t LIKE t` still undoes one. It copies the columns when it is bound, and was a change of the catalog that required no schema.
It now logs a digest of all that `LIKE` copies, comments and partitioning too, and is bound again if the table no longer has it.
