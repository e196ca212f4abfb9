# A field that came after the sample was dropped, or failed a query that did not need it

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing answers from files in 0.4.0
- **Test:** `FileMeaningsTest.aLateFieldFailsJustTheQueriesThatWouldHaveUsedIt`

## How it showed

`p.* EXCLUDE (a)` dropped a late field, and a cast that named it gave null. `p.a + p.b` failed if those were all the sampled fields.

## Cause

The readers took "no field was pruned" for "used whole".

## Fix

The binder marks a use of all fields with `ALL_FIELDS`, and pruning marks a struct that is only used by name. The first version marked only casts that add a field,
and so let stars and `unnest` drop the field. Every function that goes through a struct's fields needs the mark.
