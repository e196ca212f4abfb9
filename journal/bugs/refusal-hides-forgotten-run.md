# A refused listing hid a script's forgotten run

- **Harm:** lost data
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `ScriptRunTest.norIfItsTrailWasHiddenAsItBegan`

## How it showed

After a restore, a keyed script was sent again while the warehouse answered 403 for 8 s. Its first statement only read. The later ones then erased newer rows.

## Cause

A place that refuses a listing counts as having no [trails](../trails.md), and the key was looked for only before the first statement.

## Fix

It is looked for again once the script's first change has been bound, which that store must have allowed. That costs a keyed script that begins with reads one more look.

If the first change is elsewhere, as an export is, the place may still hide the trail. The script is then like [one that had none](no-trail-repeats-script.md).
