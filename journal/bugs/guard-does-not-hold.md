# A cast failed on a row that its guard removed, in four places

- **Harm:** never ends
- **Found by:** the author of the fix
- **Test:** `GuardLimitsTest`

## How it showed

A valid job failed with `BAD_CAST`: after more than seven subqueries of a `WHERE` that cast, in a branch that such a subquery chose, under a correlated `LIMIT` or window,
and in a join's key after a condition on both sides, as in `a.kind = b.kind AND a.id = b.code::BIGINT`.

## Cause

A subquery is kept from bad rows by a copy of the outer rows that ask for it. Copies of copies double the plan, so they stopped; and a copy of a `LIMIT` could break ties another way.
A key is computed for each row of its side, before any row of the other is at hand.

## Fix

- A guard that rests on a subquery which may fail uses a copy of that subquery under `TRY`, which needs no guard itself. Past three doublings, the earlier conditions are tested again in that form,
  so the work grows with the square of such subqueries. Testing them on the doubled tree was tried first, and passed the limit on a plan's size at ten subqueries.
- A correlated `LIMIT` or window keeps all its columns, so its copies agree.
- `RejectedKeys` joins on a key that is null where it would fail, and a second join raises the error for a bad row that has a partner under the earlier conditions.
  If the guard is a subquery that reads both sides, the pairs with a bad row go on with the others, and the key is tested after it.
  That stores both sides once more, in any join that has such a key after another condition.
  Testing the cast on the pairs of the other keys would cost nothing, but tries nearly every pair where those keys have few values, which no footer tells of text.
