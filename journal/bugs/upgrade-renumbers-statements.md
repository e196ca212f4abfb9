# An upgrade skipped a statement

- **Harm:** lost data, hang. It was never released
- **Found by:** an independent tester (a model), of the operator
- **Test:** `StoredScriptsTest.aScriptThatIsNowCutOtherwiseGoesNoFurther`

## How it showed
A running script with a comment that ends in a backslash skipped an `INSERT`, and never ended.

## Cause
The fix of `set-and-comments-unlike-spark` cut its text into fewer statements, and the logged cursor kept the old numbers.

## Fix
A script whose count of statements has changed stops there, and says why.
