# 1.200 between semicolons was compared as 1.2

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `MisreadTextTest.aNumberOfTwoReadingsIsNotCompared`

## How it showed

`menge IN (1200, 2)` missed `1.200`, and took `2.000` for 2.

## Cause

The comparison casts the text, and any cast was taken for one that the query wrote, which ends a doubt.

## Fix

Such a column has a doubt of its own, about its reading, which a comparison's cast does not end. The plan does not say who wrote a cast, so that one is known by its
form: to a DECIMAL of 38 digits, or to a float directly inside an equality. A query that writes just that is refused too.

`version = 1.1` still matches `1.10`. That text has one reading as a number, and the query compares it with a number.
