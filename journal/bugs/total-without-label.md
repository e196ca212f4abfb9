# A total with no label, or above a mean, counted twice

- **Harm:** wrong answer
- **Found by:** a model, reviewing the rule for reports
- **Test:** `ReportTotalsTest`

## How it showed

Below `Oslo,100` and `Lyon,65`, a row `,165` doubled `sum`. So did `Total,165` if `Average,82.5` followed it.

## Cause

Only the first row and the last one with a number were judged, and only if they had a known label.

## Fix

The sum decides, in any of the last rows. [The rules for plain files](../plain-file-rules.md#totals-with-no-label-or-above-other-figures) has the rule and its cost.
