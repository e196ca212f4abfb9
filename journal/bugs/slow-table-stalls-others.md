# One slow table held up every commit

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergLimitsTest.aTableWhoseManifestsDoNotComeHoldsUpNoOther`

## How it showed

An append took minutes beside six jobs whose table's manifests were slow.

## Cause

All scans and commits used the library's one pool of threads.

## Fix

Each `TableWork` to a table has up to eight threads of its own.
