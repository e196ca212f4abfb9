# A new view in DuckDB's dialect was taken for one of 0.4.0

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `ViewMeaningsTest.aNewViewOfDuckDbsIsNotTakenForAnOldOne` and `aNewViewOfDuckDbsKeepsTheDatesOfJsonForSpark`

## How it showed

Over JSON dates beside `""`, `count(paid)` was 2 in a query and 1 in a view of that query. No release has this.

## Cause

Only definitions in Spark's dialect recorded the setting `full-aliases`, whose lack marks one of 0.4.0. Then [old views got the old types of JSON](old-view-gets-new-file-types.md), in both dialects.

## Fix

Every new definition records it. The same accident gave DuckDB's views their dates in a job of Spark's, so `JsonTimes` now does that on purpose.

**Cost:** one more property of a view or function.
