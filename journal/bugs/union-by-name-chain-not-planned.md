# A month of tables under `UNION ALL BY NAME` could not be planned

- **Harm:** never ends
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `StagingTest.aLongChainOfUnionsByNameIsPlanned`

## How it showed

A chain of 31 failed, as planning took more than 20 s. Each further table doubled the time.

## Cause

`BucketedUnions.passedOn` visited the first input of a union twice, and such a chain nests to the left.

## Fix

It keeps the flow that it has found.
