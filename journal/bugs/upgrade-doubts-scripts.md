# An upgrade from 0.4.0 ended scripts as `OUTCOME_UNKNOWN`

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `UpgradedScriptTest`, and five in `ForgottenStatementsTest`. `UpgradedScriptTest.anyOtherThatWaitedGoesOn` is expected to fail
- **Open**

## How it showed

One had not begun, and waited for a job that made its table. Others were left half done at `DROP SCHEMA … CASCADE`.

## Cause

They have no [trail](../trails.md), and an upgrade stops all coordinators, as a restore does. So each name that they have yet to act on must prove that they have not.
`ScriptTraces` overlooked three proofs, as it did at any restart of 0.4.0.

## Fix

- A script's own `CASCADE` now counts as a drop of each of its names in that schema. A table that it had dropped so was taken for one that someone else had.
- A `CASCADE` may go on in a schema whose newest receipt is the script's own creation of it, if all that the script has put there is intact.
- A table that has the receipt of a job which the script begins after, for that very name, has every receipt since before the script could begin. Without the name, a table that was renamed into the place would pass.
  Objects and views do not count: an object has one receipt, and a warehouse's view keeps its receipts through a drop.

The tester's cases then succeeded from the released 0.4.0, in a warehouse and a REST catalog. Such a look now also parses the scripts before it.

**What is left** is a name with no such proof. `CHANGELOG.md` says to let scripts end first. The name looks alike in both of these histories:

| The script has yet to | It must run if | It must not if |
|---|---|---|
| `CASCADE` an older schema | It never began, and others dropped and made tables there | Since the backup it dropped tables, and failed. Its user was told so, and made new ones |
| Create a table that someone dropped since its submission | That was its predecessor | Since the backup it made the table, and someone dropped that. Only a warehouse counts drops, and not whose they were |

Intact folders of the coordinators would tell an upgrade from the manual's restore, but not from images that are put back.
