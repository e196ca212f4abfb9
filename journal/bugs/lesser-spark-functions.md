# Five of Spark's functions gave other values on less common arguments

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkAnswersTest`, with `spark/cases.txt`

## How it showed

`pmod` of 38 digits rounded. `m[1.5]` missed the key 1. `to_number` took spaces that Spark rejects, `from_csv` read no escape in `sep` but the tab,
and `elt` of bytes gave text.

## Cause

Each definition differed from Spark's in one detail that no recorded case had.

## Fix

Each follows Spark, and has recorded cases.
