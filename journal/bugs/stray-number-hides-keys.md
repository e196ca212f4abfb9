# One late number hid the keys of a column's strings of JSON

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of [the fix that caused it](json-string-read-as-object.md)
- **Test:** `FileMeaningsTest.aStrayValueHidesKeysOnlyWhereDuckDbSamplesIt`, `theWholeOfAStringAmongNumbersIsThatString`

## How it showed
With 30,000 strings such as `"{\"a\": 1}"` and then a `0`, `body ->> 'a'` was null in every row. And among numbers, `->> '$'` of the string `"1.50"` gave `1.5`.

## Cause
DuckDB 1.5 types a place by the first 20,480 records of each of the first 32 files. If those are strings it is `VARCHAR`, whatever follows. Daybreak's sample can be longer.

## Fix
A place is mixed only if it is within DuckDB's sample. There `->> '$'` parses no scalar, since a string and a number have the same text.

So the number `1.50` there now keeps its last digit, as in `SELECT w`, where DuckDB prints `1.5`. Rewriting numbers as they are read would make the version `1.10` equal to `1.1`.
If Daybreak's sample is the shorter one and misses the stray value, it finds keys where DuckDB finds none, as 0.4.0 did.
