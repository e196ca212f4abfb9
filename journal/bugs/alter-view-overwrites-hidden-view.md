# `ALTER VIEW … AS` replaced the stored view that a temporary one hid

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the connectors
- **Test:** `SparkChangesTest` with `spark/views.txt`

## How it showed
The shared view lost its query, and the session's own stayed as it was.

## Cause
The statement was bound as a replacement in the catalog, with no look at the session.

## Fix
It replaces the temporary view, as in Spark.
