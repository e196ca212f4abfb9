# A `NOT` meets an `IN` in a few other plans than in Spark

- **Harm:** wrong answer
- **Found by:** the author of the fix of `flag-cancels-too-much`, with random queries
- **Test:** `SparkChangesTest.aNotReachesAnInThroughAStruct`, expected to fail
- **Open**

For a null `x`, Spark's `NOT f` is false if its optimizer has brought the `NOT` to `x IN (SELECT …)`, and true if not. The standard's is null.
Daybreak [follows the two rules that mostly decide that](flag-cancels-too-much.md). These differ still:

- a flag in a struct, in an unused alias of the same list, or of an aggregate, under an outer select list;
- `DISTRIBUTE BY`, which stops Spark's merging, and a grouping that Spark removes as redundant;
- `count(*) FILTER (WHERE NOT f)`, and `count_if(NOT f)` beside `count_if(f)` over a `WITH` query. Over a subquery Spark gives the other count;
- `NOT IN` of an outer join's preserved side in its `ON`, where Spark ignores nulls;
- `f OR NOT f` of a compound flag, windows, limits and outer joins in combination, where the order of Spark's rules seems to decide.

To follow them all is to copy Spark's optimizer. The standard's null everywhere was rejected, since the plainest query would then differ.
