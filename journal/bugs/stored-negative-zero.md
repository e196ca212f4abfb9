# Every -0.0 became 0.0

- **Harm:** lost data, wrong answer
- **Found by:** an independent tester (a model), checking the journal and the manual of 0.4.0
- **Test:** `ZerosTest`, `SparkScriptsTest.zerosHaveSparksSigns`

## How it showed

`DELETE`, `UPDATE` and compaction changed a stored `-0.0` in rows that they only copied. `pow(x, -1)` and `atan2` had the wrong sign, and Spark's dialect refused to print a computed `-0.0`.

## Cause

Columns held one zero, so that operators could hash and sort by bits.

## Fix

Columns keep the sign. Operators still go by bits, and `ZeroKeys` gives them keys with one zero before any other rewrite. Comparisons ignore the sign themselves, so
constants fold rightly and statistics still skip row groups. The pass that refused a printed `-0.0` is gone. Teaching every hash table, packed block and sort about zeros was the
other way, with far more places to miss.

It costs one more column in a sort or a window whose key is floating, and the planner has no statistics of such a key. Spark's `min_by` compared a struct's bytes, and was missed at first.
