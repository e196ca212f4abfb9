# `f OR NOT f` is true for a null in more shapes than in Spark

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `SessionAnswersTest`, and `SparkChangesTest` with `spark/flag-shapes.txt`

## How it showed

A `DELETE` took a null row if `f` was a correlated `IN`, or one within an `AND`. A lambda's parameter passed for a flag of its name.
A `NOT` also passed a cached view, an inner `ORDER BY` and an `explode` (`not-passes-cache`).

## Cause

[The first fix](negated-in-flag.md) decided while it bound each clause, by names and shapes, whether Spark would bring a `NOT` to the `IN`. That depends on the whole plan.

## Fix

The binder now keeps the standard's parts of an `IN` (`Flags`). One pass over the bound plan (`FlagInlining`) follows the two rules of Spark's that join expressions:
a filter goes down, and two select lists merge unless a value would be computed twice. Then each `IN` becomes a join, as in Spark. `FlagBarriers` marks what only Spark's plan has.

| Random queries of one to four layers, against Spark 4.1.4 | Differed before | After |
|---|--:|--:|
| 1,800 that guided the work | 229 | 23 |
| 500 that did not | 59 | 11 |

[The rest now fail](not-meets-in-by-plan.md). Of the 23, 14 had agreed before.

Wrong guesses: that Spark moves a `NOT` into the branches of an `if`; that no aggregate's argument is merged (that of `count_if` is); that this one always is.

Its first form never finished over 25 select lists that each used a neighbouring column three times. It now gives up at an expression of 5,000 parts.

**Costs.** The pass is longer than what it replaced. Rows that a subquery copies are stored if the copy depends on a flag, or the two could differ.
