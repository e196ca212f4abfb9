# A `NOT` meets an `IN` in a few other plans than in Spark

- **Harm:** wrong answer
- **Found by:** the author of the fix of `flag-cancels-too-much`, with random queries
- **Test:** `SparkChangesTest` with `spark/flag-shapes.txt`, and `aNotReachesAnInThroughAnArray`, expected to fail
- **Open:** for the plans listed here

For a null `x`, Spark's `NOT f` is false if its optimizer has brought the `NOT` to `x IN (SELECT …)`, and true if not. The standard's is null.
Daybreak [follows the two rules that mostly decide that](flag-cancels-too-much.md). These differ still:

- a flag in an array or a map, in an unused alias of the same list, or of an aggregate, under an outer select list;
- `DISTRIBUTE BY`, which stops Spark's merging, and a grouping that Spark removes as redundant;
- `count(*) FILTER (WHERE NOT f)`, and `count_if(NOT f)` beside `count_if(f)` over a `WITH` query. Over a subquery Spark gives the other count;
- `NOT IN` of an outer join's preserved side in its `ON`, where Spark ignores nulls;
- `f OR NOT f` of a compound flag, windows, limits and outer joins in combination, where the order of Spark's rules seems to decide.

To follow them all is to copy Spark's optimizer. The standard's null everywhere was rejected, since the plainest query would then differ.

## Structs

A third rule is now followed: a field of a struct that is made in the query is that field's value. Of 114 queries, 109 of them with structs, 60 differed from Spark 4.1 before, and 5 after.
The first try inlined only a `NOT` of a whole column into select lists, and so mended only filters.

One that had agreed now differs: `s.a OR NOT s.a` of a compound flag drops the rows with a null, as the standard does, where Spark keeps them.
The other four are an array, a map, `DISTRIBUTE BY` and `FILTER`. Nothing was built for those.

An independent tester (a model) then found that 5 of 225 random queries had got worse. In each, one value read two conditions of a struct, as in `NOT s.a AND s.b`, and Spark merges no lists then.
Every read of such a struct now counts, and all 225 agree. `NOT s.a AND s.m > 0`, where `m` is a plain column, differs as it did before: there Spark does merge.
