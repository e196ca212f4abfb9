# A state that is restored under another path forgets keys

- **Harm:** lost data; doubled rows
- **Found by:** an independent tester (a model), of trails
- **Test:** `MovedStateTest`; `moved-state-keeps-keys`, on real processes. `TrailKnownIssuesTest.aKeyIsKnownWhereverAStateWithNoOriginIsRestored` is expected to fail
- **Open**

## How it showed

A backup was put back in another folder. A forgotten append, and scripts that changed only tables at paths, ran again under their keys. So they did in 0.4.0.

## Cause

A table keeps a digest of the key with the URL of `state`. And a local output's trail lies just outside the state's folder, and others beside the state. New credentials also changed the name of the pool's folder among trails.

## Fix

The object `pool-origin` in `state` keeps that name, and each URL that the state has had. Digests use the first URL, so they equal those of 0.4.0. Trails are also read beside the former URLs, and in every folder above an output.
It costs a read at each start, and a keyed script a listing of each such place. A former place may be gone for good, so it gets 2 s.

A digest of the credentials' name lost: it would miss what 0.4.0 wrote, and change with the credentials.

**What is left** is a backup that does not name the path where the job ran: one that 0.4.0 took, or one that was restored twice, under two new paths, with trails beside the first of those.
A table's digest is then like that of another pool with the same key, whose job must not stop this one. Trails beside a former state that is out of reach are missed too.

With digests made from the present URL again, `MovedStateTest.aTableKnowsAKeyThatWasCommittedBeforeThereWasANote` fails. Its other test fails if the note is not read.
