# A script whose trail lacks its first run erases newer rows after a restore

- **Harm:** lost data
- **Found by:** the author of the fix
- **Test:** `RestoreTest.aStateBehindTheMarkIsRestoredOnceAllHaveBeenHeard`
- **Open**

## How it showed

A forgotten script that was sent again under its key dropped a newer table. So did a restored `DROP TABLE IF EXISTS` that had found none.

## Cause

Only the [trail](../trails.md) told of the first run. There is none under 0.4.0, or if every place refuses it. And a turn with no effect went on though its write to the trail had failed.

## Fix

- Before its first statement, a keyed script asks each table that it acts on for the key of any of its statements. 0.4.0 wrote those too. With the released 0.4.0, a restore and an upgrade,
  `DROP TABLE u; CREATE TABLE u AS …` and `CREATE OR REPLACE TABLE t (…); INSERT …` lost three of four rows before, and none now. It costs one more look at each table.
- Every turn is announced before the next move. A script's end, or a statement that cannot be bound, gets a turn of its own first, so no client hears of it before the trail has it.
  That costs a script that writes one more round through the log and the witness, and it waits while the trail's store is down. Holding back a logged end instead would have let a new leader take a reported success back.
- Every job must end, so a script goes on after 20 s of refusals, and at once if it is cancelled. A turn whose announcement fails is therefore noted beside `state`, which every reading now lists too.

**What is left** is a first run that has no trail, and whose tables keep no key of it: it wrote no rows to a table, or those tables are gone.
Let 0.4.0 run such a script after a backup, under the key `monday` in one history and `sunday` in the other. After the restore no byte holds either key. A script under `monday` must stop in the first, and run in the second.

A trail is missed too if its place [refuses the listing](refusal-hides-forgotten-run.md) until the script's first change has been bound. A tester erased a row so. To list it again before each change would mend that once the refusal ends. That was not tried.

If that note is refused too, or goes back with the state's folder, an idle `DROP` has left no byte, just like one that never ran.

## Fix, after 0.5.0

[One mark](../one-mark.md) replaced trails. A restored pool refuses a key that it does not know, until the operator reopens the team.
