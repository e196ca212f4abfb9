# A reload by a nested JSON time lost or doubled rows

- **Harm:** lost data. No release had it
- **Found by:** an independent tester (a model), of [the fix](nested-json-time-is-respelt.md) in 845341de
- **Test:** `InferredTypesInScriptsTest.aReloadByANestedTimeKeepsEachRowOnce`

## How it showed

`DELETE … WHERE seen >= '2026-01-14 12:00:00'` removed the morning's rows too, and an `INSERT` with the same condition did not bring them back.

## Cause

The file's `2026-01-14T08:00:00Z` was compared with a constant as a time, and its stored copy as text. The author had seen that difference, and wrongly judged it harmless.

## Fix

Both are compared as text.

**Cost:** [that differs from DuckDB](nested-json-time-is-text.md).
