# A script's cancellation was answered as too late, and then worked

- **Harm:** a false statement
- **Found by:** an independent tester (a model), of the part "promise-check"
- **Test:** `ScriptsInCatalogTest.aCancellationDoesNotWaitForABinding`

## How it showed
With a slow catalog the reply said `waiting`, and the script ended as cancelled.

## Cause
The script ended only once its binding had returned, and the reply waits 3 s.

## Fix
A binding has no effect, so the script ends at once. The reply can still say `running` while a statement is committing.
