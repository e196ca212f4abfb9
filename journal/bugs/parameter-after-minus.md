# id-$n was read as one name

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `SqlCompilerTest.findsAParameterAfterAMinus`

## How it showed

The query was refused, with "There is no column".

## Cause

Calcite's lexer reads it as the name of a collation.

## Fix

`Lexer` hides each `$` of a name from Calcite, and puts it back in the token.
