# Racing creations of one view stopped each other

- **Harm:** a hang
- **Found by:** an independent tester (a model), of the part "promise"
- **Test:** `CreationsTest.aRivalCreationWritesNothingThatStopsTheFirst`

## How it showed
24 scripts began with `CREATE VIEW IF NOT EXISTS` of one new view, in a warehouse whose requests took 10 to 40 ms. None had ended after 90 s. Functions were slow too.

## Cause
A creator first leaves the view's file, empty, so that a table's creator or a schema's dropper can spoil the condition of its last write.
It wrote that file even if it was there, which spoilt the last write of every other creator, and those began again.

## Fix
The file is written first only if there is none. Whoever must stop a creation needs only that it exists. So among creators, only one that succeeds spoils the others' writes. It costs nothing.
