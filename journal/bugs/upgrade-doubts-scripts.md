# An upgrade from 0.4.0 ended scripts as `OUTCOME_UNKNOWN`

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `UpgradedScriptTest.oneThatOnlyWaitedGoesOn`, `RestoreTest.aMajorityOfIntactFoldersVouchesForAnUpgrade`
- **Open**

## How it showed

One had not begun, and waited for a job that made its table. Others were left half done at `DROP SCHEMA … CASCADE`.

## Cause

They have no [trail](../trails.md), and an upgrade stops all coordinators, as a restore does. So each name that they have yet to act on must prove that they have not.
0.4.0 has the same rule for any restart.

## Fix

A script's own past `CASCADE` now counts as a drop of each of its names in that schema. A table that it had dropped so was taken for one that someone else had.

For the rest, `CHANGELOG.md` says to let scripts end first.

## An attempt that was undone

85d47eb5 added two more proofs, with which all the first cases succeeded. With each, an independent tester (a model) then made a restored script erase rows that 0.4.0 keeps.

| The proof | What broke it | Test in `ForgottenStatementsTest` |
|---|---|---|
| The table has the receipt of a job that the script waits for, under that name | That job renamed it away. The script's `DROP TABLE IF EXISTS` found nothing, and someone renamed it back | `aTableThatAnEarlierScriptMadeMayHaveComeBackToItsNameSince` |
| The schema of a `CASCADE` is the script's own, and all that it put there is intact | The script failed before the `CASCADE`, and its user then made a table there | `aSchemaOfItsOwnMayHoldNewerTablesOfOthers` |

Narrower proofs may exist, and were not tried: only an awaited job's last use of a name, and only a schema that holds nothing else.
Intact folders of the coordinators would tell an upgrade from the manual's restore, but not from images that are put back.

## Fix, after 0.5.0

[One mark](../one-mark.md) replaced trails. A majority of intact folders vouches for a state that has no mark yet.
