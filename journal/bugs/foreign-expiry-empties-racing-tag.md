# Another engine's expiry deletes the files of a racing tag

- **Harm:** lost data
- **Found by:** the author of [an earlier fix](second-expiry-empties-racing-tag.md)
- **Ruled no bug:** no request can say "no new tag", and Spark loses the same. It is an [assumption](../../docs/promises.md#what-they-assume-of-the-store), and its test is gone

## How it shows
In a REST catalog, another engine tags a snapshot between the look of `expire_snapshots` and its commit. The tag goes, and [a second commit puts it back](expiry-takes-racing-tag.md).
If a further engine's expiry comes between those two, it deletes files that the tag needs.

## Cause
A commit can require a reference only by its name, so none can say "no new tag". Another engine spares only what a snapshot names.

## The attempt
Commit 77466467 has it. The expiry's first commit added a copy of each snapshot that it removed, under a tag of its own. A last one removed those, once the racing tags were back.
The test then passed. But two new ones failed, which each need one coincidence where the bug needs two:

| Test | What happened |
|---|---|
| `anExpiryAddsNoSnapshotThatAnotherEngineWouldTakeForTheNewest` | A catalog takes a copy only under a new sequence number. So the table's newest snapshot had overwritten rows: 3 in place of 4. Whoever read, tagged or restored that one got old data |
| `anExpiryFailsNoAppendThatIsUnderWay` | An append that had begun before the expiry was refused, since its number 5 was below the table's 7. Its engine must try again |

Nor does it close the gap. The copies can be tagged too, and the commit that removes them can require no more than the first could. That holds for whichever commit removes the last snapshot that names a file.

| Not built | Why |
|---|---|
| Rename the table away for the look and the commit | No tag could come between. But every reader would fail meanwhile, and another engine's `CREATE TABLE IF NOT EXISTS` would take the name |
| Copy the files before the commit | It would copy all the data of every expired snapshot |

The test's other engine used to delete its file whatever the table said, so no fix could have passed it. It now spares a file that any snapshot has.
