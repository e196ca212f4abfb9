# A version that stopped a creation stayed after one failed delete

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the promises
- **Test:** `StoppedCreationsTest`. Both of its cases fail without the fix
- **Open:** for racing creations of a view, as `view-race-leaves-placeholder` (`soDoesOneThatFindsAnothersView`)

## How it showed

In a warehouse, `DROP SCHEMA`, or a creation in another letter case, stops a racing creation by writing a dropped version with no columns. If the store answered its delete with 500, it stayed, and other engines found a table with no columns.

## Cause

The statement's next try saw that the number was used up, and so had nothing to stop.

## Fix

A try that finds such a version finishes its drop. Tombstones of real tables are left to their own jobs.
If the statement is not tried again, the version stays until the next one that stops creations in that folder.

## What is left

The check of scripts, with seed 96104, found the same version beside a view. One of two creators got a 504 on its mark, and its next try found
the other's view, so it had nothing to stop. Nothing sweeps after a warehouse's view. No fix was tried.
