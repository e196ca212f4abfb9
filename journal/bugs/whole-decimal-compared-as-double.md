# A join of decimal ids with text paired different ids

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkScriptsTest`, "Text beside a decimal"

## How it showed

With ANSI mode off, a join on ids of 18 digits gave four rows for two.

## Cause

Text and any decimal were compared as DOUBLE. Spark does so only if the decimal has a fraction.

## Fix

Text beside a whole decimal is cast to that decimal.
