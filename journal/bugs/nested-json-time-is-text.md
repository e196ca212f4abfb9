# A nested JSON time with `Z` or a fraction is text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing answers from files in 0.4.0
- **Test:** `OneTypeTest`, `FileMeaningsTest.aNestedTimeInUtcIsATimestampAsInDuckDb`

`"2026-01-31T08:00:00Z"` in a struct is text, as in 0.4.0. So `p.seen < '2026-01-31 12:00:00'` is false, and `p.seen + INTERVAL 1 DAY` is refused. DuckDB has a timestamp there.

| Way | What became of it |
|---|---|
| Infer a timestamp | Built. It was [stored in another spelling](nested-json-time-is-respelt.md) than the rows of 0.4.0 have, and a `MERGE` doubled them |
| Keep the text, and compare it with constants as a time | Built. Its stored copy was still compared as text, so [a reload lost rows](nested-time-reload-loses-rows.md) |
| Refuse a constant of another shape | Not built. A reload that works under 0.4.0 would stop after its `DELETE` |

## What ended it

[One type for each column](../one-type-for-a-column.md): it is inferred as at the top, and making text of it is refused.
