# Parts with no header and different widths were read by position

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `MisreadTextTest.partsWithNoHeaderAreOfOneWidth`

## How it showed

With `header=false`, a part of two fields beside one of three was read in silence. In one file it is refused.

## Cause

Each file named its columns by its own width.

## Fix

A scan refuses a file that is narrower than the table.
