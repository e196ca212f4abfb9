# Scripts with many large variables run each leader out of heap

- **Harm:** pool down
- **Found by:** an independent tester (a model) of the guards between teams
- **Test:** `ScriptSizeTest.variablesAreBoundedTogether`, `settingsAreBoundedTogether`, `viewsAreBoundedTogether`

## How it showed
Eight scripts that each declared 900 variables of 1 MB stopped the leader, and then the next.

## Cause
A session was measured only after a whole run of statements that change it, and only compressed.

## Fix
`SessionState` refuses any change that takes it past 16 million characters. The check is there, and not in the leader's loop over statements,
since the check at submission and `reference` build sessions too. It is not in the constructor, so a larger session that 0.4.0 stored still opens.

The cost: a session over that size which compresses to 256 KiB is now refused. The bound is for one session. Those of many scripts are not yet counted together.
