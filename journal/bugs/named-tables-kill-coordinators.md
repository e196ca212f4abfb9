# Named tables filled the coordinators' heaps

- **Harm:** pool down
- **Found by:** an independent tester (a model), leads
- **Test:** `LogRoomTest.namedTablesHaveABudgetAndAreWitnessedOnlyWhenTheirTeamsChange`

## How it showed

Two teams' wide tables killed a coordinator of 1 GiB.

## Cause

They had no total, and any change of a setting wrote them all to the witness.

## Fix

They have a budget of bytes. A testimony has only the tables of the teams that changed one.
