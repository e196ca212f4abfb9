# Spark's JSON functions dropped or changed some values

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkAnswersTest`, with `spark/cases.txt`

## How it showed

`get_json_object` left out an empty inner list, kept an emoji that Spark escapes, and gave null past 500 levels. One bad field cost `from_json` its
other fields.

## Cause

The kernels followed the parser's defaults, and gave up a document at bad syntax.

## Fix

They follow Spark in each: 1,000 levels, escapes where it copies to bytes, and going on from wherever the parser stands. Escaping within a wildcard's
list too was a wrong guess.
