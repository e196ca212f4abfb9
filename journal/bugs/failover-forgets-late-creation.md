# A new leader did not sweep a late creation

- **Harm:** a false statement
- **Found by:** the author of an earlier fix
- **Test:** `ScriptsInCatalogTest.theNextLeaderSweepsALateCreation`

## How it showed
A creation's first request got no reply, the script ended, and the leader died. The request then landed, and its `daybreak_new_` table stayed.

## Cause
Only the leader's memory had the changes that needed sweeping. The log kept only the last turn's.

## Fix
A turn says whether the change before it needs sweeping, and the log then keeps that change. A script that met no fault logs nothing more.
