# Two guarded inserts both committed

- **Harm:** doubled rows
- **Found by:** an independent tester (a model), of tables, by reading. The author of the fix reproduced it
- **Test:** `SeveralInsertsTest.anEmptyTargetIsKnownUnderASecondName`

## How it showed
`INSERT INTO t … WHERE NOT EXISTS (… FROM seen)` committed beside a rival's row, where `seen` was `t` given by `--table`, and was empty.

## Cause
An input was taken for the target by the place of its files, and it had none.

## Fix
The table's UUID counts too.
