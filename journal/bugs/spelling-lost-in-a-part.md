# A part of a dotted date was compared with an ISO date as text

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `MisreadTextTest.aPartOfADateKeepsItsSpelling`, `aPartOfADateMeetsItsOwnSpelling`

## How it showed

Over `2026.02.01 09:00`, `left(d, 10) = '2026-02-01'` ran without a refusal, although it can match no row.

## Cause

`Spellings` lost a column's shape in `left`, `right`, `substr` and `split_part`.

## Fix

It applies the call to the shape. A part of two fields or more must meet its own shape, or a run of the column's fields.
Demanding its own shape alone would refuse a `CASE` that cuts either days or months. A cut at places that vary by row is not followed.
