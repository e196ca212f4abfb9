# Spark's date functions were a day off for text with an offset

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `SparkDaysTest`

## How it showed

`to_date('2026-01-31T23:00:00-06:00')` gave 1 February, and Spark gives 31 January. So did `datediff`, `date_add`, `date_sub`, `add_months` and `trunc`.

## Cause

They read the text as a timestamp, which moves it to UTC. Spark's cast to a date stops after the day, as its `stringToDate` confirmed.

## Fix

These forms cut the time from text before they read it. `CAST` and DuckDB's functions still move text to UTC. **Cost:** a regular expression for each text value in them.
