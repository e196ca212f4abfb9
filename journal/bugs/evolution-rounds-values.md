# Schema evolution rounded values

- **Harm:** lost data
- **Found by:** independent testers (models), of the manual and of tables
- **Test:** `SparkChangesTest.aDefinitionIsFollowed`

## How it showed
`MERGE WITH SCHEMA EVOLUTION` stored 2.75 as 2. Its star was refused if the source lacked a column.

## Cause
Only new columns evolved. All others were assigned as in a plain `MERGE`.

## Fix
A source whose values would be rounded is refused. Spark refuses most too, but widens `FLOAT` and a decimal's precision, which Daybreak cannot do in the same commit. A column that the source lacks keeps its value, or gets its default.
