# Spark's intervals were read as integers

- **Harm:** wrong answer
- **Found by:** a tester (a model), from public reports
- **Test:** `DeclaredUnitsTest.sparksIntervalsAreNoIntegers`

## How it showed

`late > 5` was true for three days.

## Cause

Spark stores bare microseconds or months, and names the type only in its own schema in the footer.

## Fix

That schema is read. Microseconds are an INTERVAL, and months are refused.
