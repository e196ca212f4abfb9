# JSON files whose keys are ids ran the leader out of heap

- **Harm:** pool down
- **Found by:** an independent reviewer (a model), bounds
- **Test:** `ManyFootersTest.keysWithoutEndAreRefusedBeforeAllAreRead`, `aDeclaredColumnIsFoundBehindThem`

## How it showed

1,000 files with 3,000 keys each, no two alike, killed a coordinator of 1 GiB.

## Cause

The limit of 10,000 columns was checked for each file, and for the table only once all the files had been added up.

## Fix

`Survey` refuses the table once it has seen 20,000 columns. If columns are declared, it notes only those from then on.
The refusal no longer says how many columns there are.
