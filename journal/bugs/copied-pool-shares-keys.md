# A copy of a pool shares its keys

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the fixes of trails
- **Test:** `MovedStateTest.aCopyDoesNotTakeTheOriginalsCommitForItsOwn`
- **Open**

## How it showed

A staging pool was made from a copy of the folder of `up`, with a warehouse of its own. It ran a keyed script that also wrote to a bucket. The same script then ended as `OUTCOME_UNKNOWN` in the original. 0.4.0 ran both.

## Cause

Since [a state keeps its keys when it is restored elsewhere](restored-elsewhere-forgets-keys.md), the copy has the original's name among trails, and its digests in tables.

## Fix

None can be automatic. The same commands make both of these histories:

1. A pool is copied to another path, and the copy runs a script. The original is then sent that script, and must run it.
2. A backup is restored under another path, and runs a script. That machine is lost, and the backup is started at its first path. The client retries, and the script must not run.

So the operator says which it is, by writing a new name to the copy's `state/pool-origin`. Both messages about a forgotten job name that step, and the tester's case passes with it. Any text will do as a name.

Deleting the note would be a plainer step, if a new name came from the state's URL. But a backup of 0.4.0 has no note either, and would then miss its trails when it is restored elsewhere. A needless failure is the lesser harm.

## Fix, after 0.5.0

[One mark](../one-mark.md) replaced trails. A copy has its own mark, and tables know its keys by its own state's URL.
