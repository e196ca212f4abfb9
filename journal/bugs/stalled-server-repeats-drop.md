# A stalled server's copies of a whole `DROP` drop a newer table

- **Harm:** a lost table, or a dropped one that comes back
- **Found by:** an independent tester (a model), with the promises
- **Test:** `PurgeTest.aStalledServersCopiesOfItDeleteNoFile`
- **Ruled no bug:** REST has no conditional drop, and one such copy defeats Spark. It is an [assumption](../../docs/promises.md#what-they-assume-of-the-store). Since [no request asks for a purge](purge-keeps-files.md), no file is lost

## How it showed
A gateway sent each request on to a second server while the first was stalled. `DROP TABLE t`, `CREATE TABLE t` and an `INSERT`
succeeded. Then the first server carried out its copies, in order, and the new table was gone. Its files stayed. The copies of a
creation brought a dropped table back in the same way. The catalog ignored `Idempotency-Key`.

## Cause
A transit is safe against any late request once its namespace is gone, and a new entry once its hidden name is used up. Both assume
that the request which *made* that name is not itself repeated before the others.

## What was considered
No fix was built.

| Option | Why not |
|---|---|
| Have a step require the table's UUID | Only an update takes requirements. It can change no name, so no later rename or drop can depend on it |
| Look again after the statement | The copies may come at any time, and a drop through the catalog cannot be undone where it purges |
| Leave a dummy table at the first name that the drop renames to, so that a repeated rename fails | It should work, but is a new protocol for every drop, rename and creation. Each leaves a namespace and a table that other engines list, until a sweep 15 minutes later |

If a statement leaves the catalog as it found it but for its own effect, the copies meet the same names as the first requests did, and
so do the same. So any fix must leave something behind, as the third does, or rest on the catalog's keys.
