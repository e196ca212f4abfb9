# A state that is restored under another path forgets keys

- **Harm:** lost data; doubled rows
- **Found by:** an independent tester (a model), of trails
- **Test:** `RestoreTest.aStateAtANewUrlIsRestoredUnlessItIsDeclaredCurrent`
- **Open**

## How it showed

A backup was put back in another folder. A forgotten append, and scripts that changed only tables at paths, ran again under their keys. So they did in 0.4.0.

## Cause

A table keeps a digest of the key with the URL of `state`. And a local output's trail lies just outside the state's folder, and others beside the state. New credentials also changed the name of the pool's folder among trails.

## Fix

The object `pool-origin` in `state` keeps that name, and each URL that the state has had. Digests use the first URL, so they equal those of 0.4.0. Trails are also read beside the former URLs, and in every folder above an output.
It costs a read at each start, and a keyed script a listing of each such place. A former place may be gone for good, so it is [waited for only a while](failback-acts-twice.md).

A digest of the credentials' name lost: it would miss what 0.4.0 wrote, and change with the credentials.

**What is left** is a backup that does not name the path where the job ran, as one that 0.4.0 took. Two histories then differ only in a digest whose input is lost:

1. The pool appended under the key `monday` after its backup, which is now restored elsewhere. The key is sent again, and must add nothing.
2. Another pool appended to that table under `monday`. This pool is sent that key for the first time, and must append.

So is a former place that is out of reach. These two leave the same bytes in it:

1. The pool stops, its bucket is down for a day, and it starts there again. A waiting job must publish.
2. During that day a backup runs in another bucket, the job publishes, and a loader takes the output. The pool then starts in the first bucket again.

To let no commit go on without the former place would stop the very pool that was moved because that is gone.

## Fix, after 0.5.0

[One mark](../one-mark.md) replaced trails. A state at a new URL is a restore, which refuses unknown keys whatever the path.
