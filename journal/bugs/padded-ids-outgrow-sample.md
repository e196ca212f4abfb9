# Padded ids that outgrew their width after the sample were ordered as text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), the clients and connectors
- **Test:** `MisreadTextTest.aLateValueOfAnotherWidthIsNotOrderedAsText`

## How it showed

`max(ticket)` of `00001` to `120000`, in 7 MB of CSV, was 99999. A small file with both widths is refused.

## Cause

Values of one shape sort rightly as text, so the sample raised no doubt. No scan checked that shape.

## Fix

The schema keeps the shape, and a scan fails on a number, date or time of another. `OrderedShapes` takes the check away from each query that a doubt about the
column's order would not refuse, so copying and grouping go on as before. A query that orders the column pays a pass over its bytes.
