# A passing fault at its submission cost a job its trail

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "core"
- **Test:** `TrailsTest.norDoesALongerOneLeaveItWithATrailThatProvesLess`, `aKeyIsFoundByAScriptThatHasNoTrail`

## How it showed

A job was accepted while the store answered writes with 503 for 2 s. A restart then failed it, and after a restore it published twice. A forgotten script that was sent again in such a moment erased newer rows.

## Cause

Any failure counted as a place's refusal. And a script with no trail of its own did not look for others'.

## Fix

After a fault that may pass, only a place that proves as much is tried. Otherwise the submission gets 503, which clients repeat. So with a local `state`, a script is not accepted while the store of what it changes is down.
Keys are looked for with or without a trail.
