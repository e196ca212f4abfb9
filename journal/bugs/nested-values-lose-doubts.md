# Text within a nested value had no inference and no doubts

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing answers from files in 0.4.0
- **Test:** `FileMeaningsTest.doubtfulTextStaysSoWithinANestedValue`, `nestedJsonIsReadAsDuckDbReadsIt`

## How it showed

With one `N/A` among numbers, `list_max(list(kg))` gave 9 for 200. A nested `"2026-01-31T08:00:00Z"` was compared as text, so a filter for its day found no row.

## Cause

Types were inferred, and doubts were kept, only for whole columns.

## Fix

Each leaf is sampled as a column is. `DoubtTree` follows the doubts of a value's parts through fields, elements, lambdas and aggregates.
A second tester (a model) found that this refused plain strings in Spark's dialect, and made null of an empty string among dates. Both are text again.
