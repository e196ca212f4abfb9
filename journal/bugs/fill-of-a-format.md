# format ignored a field's fill

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

`{:0<5}` padded with spaces.

## Cause

Flags were taken as a set.

## Fix

The fill and the alignment are read in their place. Other orders are refused, as are `<` and `>` in `printf`.
