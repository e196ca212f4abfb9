# A new leader looked for a script's key in another folder

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "operator"
- **Test:** `CatalogTrailsTest`

## How it showed

In a REST catalog, a forgotten script that was sent again under its key erased newer rows, though its first run had a whole trail.

## Cause

Each leader infers the catalog's folder. It took a 503 for a catalog that has none. And a new schema with a location of its own could win the vote.

## Fix

A fault that may pass is thrown, unless another schema has answered. A 500 is not, since that held up keyed scripts for good in a catalog that stages nothing. Each folder that has got a trail is noted beside `state`, and keys are looked for in all of those. That costs a keyed script a listing and a read.
A copy of a local state's folder from before the first note lacks it, and the vote then decides as before.
