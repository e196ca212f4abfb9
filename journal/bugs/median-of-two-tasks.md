# The median of two tasks was the longer one

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `ViewsTest.theMedianOfTwoTasksLiesBetweenThem`

## How it showed

Tasks of 3.3 and 0.4 s gave "Median task 3.3 s, Longest 3.3 s".

## Cause

Of an even number of tasks, the upper middle one was taken.

## Fix

It is the mean of the two in the middle.
