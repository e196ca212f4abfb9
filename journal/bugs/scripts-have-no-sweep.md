# A script left its changes of a catalog half done

- **Harm:** a table under neither name, and stray tables
- **Found by:** independent testers (models), of the parts "journal" and "promise-check"
- **Test:** `ScriptsInCatalogTest.theNextLeaderFinishesARenameThatWasGivenUp`, `ScriptsInCatalogTest.aCreationThatLandsAfterItsScriptIsSwept`, `CatalogTraitsTest.aCreationThatIsSentTwiceLeavesOneTable`

## How it showed
A rename or a drop that was cancelled during an outage left its table in the transit. A late or repeated creation left a `daybreak_new_` table.

## Cause
Only jobs that write rows swept up after their end.

## Fix
A script that ends in doubt keeps its last change in the log, and is not cleaned until a leader has finished the move. The sweep begins none.
Every change that lost a reply is swept at growing pauses for 15 minutes. Only the leader remembers those, so a failover can still leave a stray table, which no list of Daybreak shows.

## Not chosen
Putting the table back: others may have seen its name free, and used it.

## Later
The check of scripts (seed 481102) found a warehouse's tombstone that had landed again after its drop, and that other engines took for a table. The sweep now removes it (`CreationsTest.aSweepRemovesATombstoneThatHasLandedAgain`).
