# A local glob that ends in `/` also read files

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `ListingTest.aSlashInALocalGlobAsksForAFolder`, `test_requests.py`

## How it showed

`sales/*/` read `sales/all.csv` beside the years' folders, and so counted each row twice. In a bucket it did not.

## Cause

The command, the Python client and the leader each made the path absolute with a library's path type, which drops the last slash.

## Fix

All three put it back if the path has a wildcard. Other paths are spelt as before. A Python `Path` has lost its slash before the client sees it, so give such a glob as a string.
