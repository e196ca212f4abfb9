# More of Spark's functions differed on rare arguments

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect, mostly as leads that the author of the fix confirmed on Spark
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

`listagg` of bytes gave text, and `'epoch'` was refused as a date. `lower` ended a word at another sigma, `regexp_instr` ignored a null, and an array
of integers met a `FLOAT` as doubles. `from_json` differed on a byte of 200, Base64 with no padding and a key `_corrupt_record`, and `get_json_object`
on `$.*` and spaces.

## Cause

Each definition differed from Spark's in a detail.

## Fix

Each follows Spark. Three leads are left, and listed in the manual: `translate` to NUL, and `url_decode('%+b')` and short names of zones, which go
through the JDK.
