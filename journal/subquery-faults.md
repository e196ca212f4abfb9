# A correlated subquery gives a value and a fault

**The problem.** A cast in a correlated subquery may fail only on a row that some outer row asks for. But the subquery runs as a join, for all rows at once.
The binder predicted which rows would be asked for, from a copy of the outer plan with every `CASE` and condition around the subquery. An exact copy doubled the plan
with each subquery, and an inexact one missed a guard. Each fix traded one of those bugs for the other: see `bugs/case-before-in-unguarded.md`.

**The decision.** Such a subquery no longer fails. `QuietRows` rewrites it to give its errors as data (`FAULT`), and the expression that reads it raises them (`RAISE`), with their own
code and message. `CASE`, `OR` and earlier conditions then guard it as they guard a cast.

| Option | Why it was or was not taken |
|---|---|
| Promise no order, as other engines do | Jobs that follow the manual would fail |
| Every row carries its fault, and filters keep such rows | Not built. `fault IS NOT NULL OR e.k = d.k` is no key, and each limit, window and outer join needs a rule for rows that may not exist |
| Seek every fault by a second query | Not built. The commonest form, `max(CAST(…))`, would scan twice, and a column that nothing reads would fail |
| A value's fault is a column. A fault in a condition or a key is sought by a second query (`FaultSearch`) | **Taken.** The value has the plan that `TRY_CAST` would give it. If no search finds a fault, its rows are exact, whatever operators follow |

Two forms need no fault, since a plain join guards them. An `EXISTS` in a `WHERE` whose casts are all in its correlation stays a semi join. The top projections and filters of a lateral item go above its inner join.

A check beside a semi join was rejected. The planner may make the semi join first, and that drops just the rows whose only match was bad. So a row with a fault stays until it is raised:
such an `EXISTS` counts, and such a lateral item is joined as by a left join.

## What failed on the way

- **Searches that only earlier conditions and safe later ones guard** failed 24 of 1,400 random queries that had answered. The old plans had pushed conditions through unions, projections
  and lateral items. Searches now follow those.
- **A cast of a constant** gave TPC-H 20 a second scan of `lineitem`. Constants are folded first.
- **Chains still multiplied,** by three, where a subquery needs a `Domain`: each search has one too. Nine lateral items were refused where twelve had passed.
  A `Domain` may now have too many values, so `LeanCopies` takes them from a smaller tree.
- **A search paired all rows of two tables,** even with no bad value, if the fault was the outer row's and the tables' key could fail too. It now keeps that key, and a table that it does not read shrinks to one row.
- **The loops first took any bad row in an `IN` to decide it.** 11 of 2,000 queries answered where that row could not match, as the old binder did in 3 of them. The loops now test the match.
- **`try_add((SELECT …), 1)` hid the subquery's error,** since the `RAISE` now stood within its `TRY`. `Raises.inline` raises such a fault again.
- **A running total in a rare branch of a `CASE` paired all rows,** as a tester (a model) found: 1.2 s became endless. The guards had also spared work. `Reach` narrows a `Domain` by the cheap conditions, and no error depends on it.
- **Five million bad values that no row asks for** took 19 s. Errors of values now have no stack trace, and a failing batch is cut into 32 parts, not two.

## Checks

`RandomSubqueriesTest` compares random queries in both dialects with nested loops. A query must answer if loops in written order meet no error, and must fail if its answer depends on one.
Of 1,500 queries, the old binder broke that in 9 and the new one in none. In 64 others the loops meet an error that the answer does not depend on, and the two differ:
56 now answer, and 8 now fail. Those that were read of the 56 have the correlation after the cast, or an `IN` with no rows. Most of the 8 had been spared by a later subquery or outer join.
The last form passes 4,000 queries.

Of the TPC-H and TPC-DS plans, in both dialects, only those with a subquery that counted as failing changed: TPC-H 20, and TPC-DS 6, 32 and 92 in Spark's dialect.

## Costs

A subquery over 10 million rows, for 500,000 outer rows, on four slots. Other work loaded the machine, so only large differences count.

| Subquery | Before | After |
|---|---|---|
| `max(text::INT)` | 0.5-0.6 s | 0.5-0.6 s |
| `EXISTS` with a cast in a condition | 0.5 s | 0.6-0.8 s |
| `max(text::INT)`, where half of the rows are bad and not asked for | 0.4-0.5 s | 2.8 s |
| The same for 1% of the outer rows, whose keys filter the scan | 0.3 s | 0.2 s |

A `CASE` whose test is itself a subquery that may fail no longer spares a `Domain` any work.
Each search counts towards the plan's depth: 100 subqueries with two each pass in one `SELECT`, and 150 do not, where 400 did.
The code did not shrink: the first change removed about 600 lines, and added 1,400.
