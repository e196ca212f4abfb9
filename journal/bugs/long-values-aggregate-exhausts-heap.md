# Aggregates of values of 10 MiB killed workers

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `HeapTest.arraysThatNobodyCountsFailTheTaskAndNotTheProcess`, `GreedyQueriesTest.aggregatesOfLongValuesRunOrAreRefused`; `scripts/check-known-issues long-values-aggregate-exhausts-heap`

## How it showed

Four aggregates over 40 such values killed two of three workers of 512 MiB.

## Cause

A heap dump had 185 MiB, nearly all copies of a few values that nothing reserved. The spill's writer kept the last table's arrays
alive (60 MiB), and readers of spill files had 40. A few bytes after a long value doubled its array.

## Fix

The writer lets go of its input, long blocks are reserved while they are read, and an array that jumps gets some slack.

Estimates between batches cannot foresee every copy, so `Heap` now asks the collector's real state before each large array of rows, groups or
blocks, and as reservations grow. It collects, drops caches, and then fails the task. This job now fails as `OUT_OF_MEMORY` on such workers.
It costs full collections when a heap is nearly full.
