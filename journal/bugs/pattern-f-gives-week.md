# The letter `F` gave the week of the month

- **Harm:** wrong answer
- **Found by:** small programs that ran beside Spark 4.1.2
- **Test:** `SparkScriptsTest`, with `spark/scripts.txt`

## How it showed

In Spark's dialect, `date_format(DATE '2026-03-24', 'F')` gave 4. Spark gives 3 on Java 17, and documents that: the day within a week that is counted from the month's first day.

## Cause

The letter was passed to `DateTimeFormatter`, which has another meaning for it in newer versions of Java.

## Fix

`DatePatterns` names the field itself.
