# `->>` parsed a string that lay among objects

- **Harm:** wrong answer
- **Found by:** independent testers (models), of the fixes to files and of the connectors
- **Test:** `FileMeaningsTest.aStringAmongObjectsHasNoKeys`

## How it showed
Where a JSON place holds both, `w ->> 'q'` failed on a string, or looked into one that spelt JSON. DuckDB gives null.

## Cause
There is no JSON type. Such a string is read without its quotes, so that `w = 'none'` works.

## Fix
The first fix supplied the file's text for a field that was written in the call. It missed aliases and whole columns. It also knew a place only by its type, so a mixed list made another list's JSON strings null.
Carrying the text further would still stop at aggregates and lambdas, so that fix is gone.

Now the value itself tells: in a mixed place, a string that spells an array or an object keeps its quotes, as in DuckDB. No other string changes, nor any in Spark's dialect.
`IrregularJson` lets `->>` take other text from such a place as a string. It errs towards that, so after a grouping a bad text in a neighbouring field can give null where DuckDB fails.

That fix caused [another bug](stray-number-hides-keys.md).
