# On an empty night, `year(day + INTERVAL 1 DAY)` is refused

- **Harm:** unjust failure
- **Found by:** the author of the fix for guessed numbers. It shows without that fix too
- **Test:** none
- **Open**

A column with no value starts as the keyword `NULL`, so the sum is an interval, whose `year` is refused.

No fix was written. The lead is that `ValuelessColumns` tries other types only after some codes of refusal.
