# A string with escapes changed later strings

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.rewrittenTokensKeepTheirMeaning`

## How it showed

After `E'it''s 5\''`, the text of a later string was respelt as code. `\"` kept its backslash.

## Cause

The lexer did not know a doubled quote there, and left the escapes to Calcite.

## Fix

`Escapes` decodes the string, and Calcite gets a blank one. As in DuckDB, `\x` and octal escapes are bytes of UTF-8.
