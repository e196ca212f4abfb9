# A number parameter missed 09 in a declared column

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `DigitParametersTest.aDeclaredColumnIsCheckedAsAnyOther`

## How it showed

With 9, `month = $m` found no row in silence if the table's columns were declared. Over the same file with none declared, the job failed and named the casts.

## Cause

A declared `VARCHAR` was taken as the user's word that text is meant (`parameter-misses-09-still`). But it says what the column is, not what the parameter is.
And columns are declared all at once, often on the advice of a message about another one.

## Fix

Such a column is checked as a string in Parquet or Iceberg is. It is still never compared as a number.

A declared column of codes that holds both `7` and `007` now needs `$s::VARCHAR`, where 0.2.0 answered.
`anotherColumnOfTheSameNameIsText` expected that answer with no cast, and now has it with one.
