# Behind a 301 or 302, every write succeeded and committed nothing

- **Harm:** lost data
- **Found by:** an independent tester (a model), record
- **Test:** `CatalogCommitTest.aRedirectLosesNoCommit`

## How it showed

Jobs were reported succeeded, and the table never changed.

## Cause

The HTTP client turned the POST into a GET, and any 200 counted as the commit.

## Fix

Success needs the new snapshot in the reply. `CatalogHttp` follows 301 and 302 with the same request.
