# A glob passed over a folder whose disk was away

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), operator
- **Test:** `ListingTest.aGlobDoesNotPassOverALinkThatLeadsNowhere`

## How it showed

`t/*/*.csv` succeeded without the rows of `t/day=1`, a link that led nowhere.

## Cause

Such a link is listed as a file, and the glob wanted a name below it.

## Fix

It is an error if the glob could match anything below it.
