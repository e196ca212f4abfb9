# A cast in `IS NOT DISTINCT FROM` was no key in a guard

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `JoinKeysTest.aCastThatMatchesNullsIsAKeyInAGuardToo`

## How it showed

`EXISTS (… s::INT IS NOT DISTINCT FROM b.id) OR EXISTS (…)`, with a cast in the second too, tried all pairs. 0.2.0 answers at once.

## Cause

The second subquery is guarded by a copy of the first that cannot fail. The copy had the whole comparison inside a `TRY`, which is no key.

## Fix

That copy tries each side apart. `Failures.nullIfRejected` is unchanged, since a lenient condition needs null for a bad value, and this comparison never gives it.
