# Nested subqueries with casts made plans that doubled at each level

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to joins
- **Test:** `JoinKeysTest.nestedSubqueriesWithCastsDoNotMultiply`, `nestedNotInsWithCastsAreNotRefused`

## How it showed

Twelve levels of a correlated `IN` with a cast had a plan of 28,656 operators, where 0.2.0 has 27. Fourteen levels were
refused, as were three levels of `NOT IN`.

## Cause

A guard copies the outer rows. Their casts gave the copy a guard of its own, so each level held two copies of the one
above. A `NOT IN` also joined its totals twice, and each copy under `TRY` kept guards that it had no use for.

## Fix

A copy's one-table conditions cannot fail, so they need no guard, and a copy under `TRY` loses its guards. A subquery
that every row reaches is joined once. Twelve levels now take 273 operators.

A second correlated key with a cast still doubles the plan, to 4,538 operators at seven levels. See also `deep-not-in-refused`.
