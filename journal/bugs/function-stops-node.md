# One row could run a node out of heap

**Found by** independent testers (models), on the guards between teams and on workers. `LargeArgumentsTest` then found the patterns of times.

**How it showed.** `format_string`, `regexp_replace`, `initcap` and `sentences` stopped a worker on one value, or the leader if it was constant. So did a pattern of some MB.
A deep pattern in `parse_url` or `date_format`, and a NUL in a path, gave `INTERNAL_ERROR`.

**Cause.** Spark's kernels use the JDK's strings, which nothing counts. Some built their result before they measured it, and some made an object for each word or letter.

**Fix.** All of Spark's kernels compile their patterns in one place, which now bounds their length, and the place that runs them turns a full stack into a limit's error.
The two that copy an argument many times ask for room as they copy. `initcap` walks its text, and `sentences` asks first.

**What keeps it so.** `LargeArgumentsTest` calls every scalar function in both dialects' registries with about 150 lists of large arguments, in a heap of 200 MB.
It has no lambdas, and no aggregates, whose state the pool counts.

**Tests.** That one, and `ObjectStoresTest`.
