# A forgotten semicolon swallowed the next statement

- **Harm:** lost data
- **Found by:** an independent tester (a model), of public reports
- **Test:** `AcceptedClausesTest.aForgottenSemicolonSwallowsNoStatement`, `whatWouldNotBeFollowedIsRefused`

## How it showed
After `SET` or `REFRESH` with no semicolon, the script succeeded without its next `INSERT`.

## Cause
These commands, like `RESET` and `ANALYZE`, take all text up to a semicolon.

## Fix
They are refused if they hold a word with which a statement starts. Refusing every value of several lines would refuse variables that hold parts of queries. So a variable may still hold any word on its first line, and a `SELECT` on later ones, as in Spark.
