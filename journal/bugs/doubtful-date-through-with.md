# A date such as 1/2/2026 matched no date that came from a WITH

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `MisreadTextTest.aDoubtfulDateMeetsNoDateThatTheQueryMakes`

## How it showed

`sent = $day` was refused, but the same day from a `WITH` or from `strftime` gave no rows.

## Cause

A date was known only as a literal operand.

## Fix

Text that the query makes of a date, or spells as one, is followed through projections, `VALUES` and unions, to equalities and the keys of joins.
