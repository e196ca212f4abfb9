# A nested JSON time with `Z` or a fraction needs a cast

- **Harm:** unjust failure
- **Found by:** the author of [the fix](nested-json-time-is-respelt.md)
- **Test:** `NestedJsonTimesTest.itTakesAnIntervalAsInDuckDb`, expected to fail
- **Open**

`"2026-01-14T23:00:00Z"` in a struct is text, as in 0.4.0. So `p.seen + INTERVAL 1 DAY` and `p.seen > now()` are refused, where DuckDB answers.

As a timestamp it would be stored in another spelling than the rows of 0.4.0 have, with no sign of that. Taking it for one only where the query cannot otherwise run was weighed, and not built: two queries would then spell one value differently.
