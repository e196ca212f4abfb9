# Some odd texts gave other answers than in Spark or DuckDB

- **Harm:** wrong answer
- **Found by:** a reviewer (a model), with [random texts](../making-tables.md#checked-by-someone-else). 0.5.0 has them all
- **Test:** `SparkAnswersTest` with `spark/cases.txt`, and `SqlCasesTest` with `everyday.sql`

| How it showed | Cause | Fix |
|---|---|---|
| `to_json` and `to_csv` printed an offset of +05:21:10 as +05:21, so a time of 1900 came back ten seconds off | The default pattern had `XXX` | `XXXXX` |
| `get_json_object` and `json_tuple` gave `?` for half of a surrogate pair | Spark cannot copy one, and gives null | Null |
| A VARIANT of `1e400` printed a bare `Infinity`, and was no boolean | No case for it | Quoted, and true |
| `initcap('İzmir')` parted the letter from its dot | It was lowered first | The first letter is not |
| A DEL around a fraction was trimmed | Spark trims it only around integers, booleans and times | So do we |
| `from_csv` kept the last line break in a corrupt record | Spark strips one | So do we |
| `json_tuple` kept the other fields beside such a half | Each field is a call of its own | The text is first checked for all keys |
| `from_json` read a date such as `"-12136971"` as Gregorian days | Spark counts them in the Julian calendar before 1582 | So do we |
| A CSV export with `lineSep '\r\n'` kept an LF within a field | Spark writes it as the separator | So do we (`FolderOutputsTest`) |
| DuckDB's `->>` gave `-0` | DuckDB reads it as an integer | `0` |

These remain, and the manual lists them. Spark's `\b` knows accented letters on Java 17 but not on 21.
DuckDB's `regexp_split_to_array` takes each part for the start of a text, and its `regexp_extract_all` repeats some empty matches.
