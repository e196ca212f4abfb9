# A catalog gateway's redirect to a page refused a job as `ACCESS_DENIED`

- **Harm:** an unjust failure
- **Found by:** the fault check, with seed 94101
- **Test:** `CatalogCommitTest.aPageThatARedirectLeadsToRefusesNothing`

## How it showed

While a gateway redirected a fifth of the requests to `/maintenance`, one submission of about 3,900 was refused with "status 400".

## Cause

A redirect is followed with the same request, so that [a catalog which has moved](catalog-redirect-loses-commit.md) gets its commits.
A page refuses a POST, and its status was taken for the catalog's.

## Fix

After a redirect, only the catalog's own error counts. Any other is a lost reply, as [in the store](store-redirect-fails-job.md).
Following only redirects that keep the path was not chosen, since a token's endpoint or a prefix may have moved.

It costs this: if a redirect always leads to such a page, jobs wait as for a catalog that is down, where they failed.

The first test redirected a commit, and passed without the fix. It now redirects the staging of a new table.

## What the fix broke

An independent tester (a model), with the promises, found that a bare 401 behind a redirect was taken for a lost reply too, so a
token that had been replaced was never read again, and jobs waited for good. A 401 or 419 refuses no job, and now always leads to a
new sign-in. `CatalogRepliesTest.aTokenThatIsReplacedIsReadAgain` shows it.
