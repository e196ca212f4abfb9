# A short script with `IDENTIFIER` runs each leader out of heap

- **Harm:** pool down
- **Found by:** an independent tester (a model) of the operator's tools, and another of the guards between teams
- **Test:** `ScriptSizeTest.valuesInIdentifiersCountTowardsTheSizeOfAStatement`, `aNameThatIsTooLongIsNotBuilt`

## How it showed
A script of 27 KB named a variable of a million characters in 1,900 `IDENTIFIER` clauses. It was logged, and each leader in turn died as it bound it.
A `concat` of 125,000 uses of one variable stopped the leader at submission.

## Cause
`Identifiers.fill` wrote every value out with no bound, unlike `${…}` and `EXECUTE IMMEDIATE`. `Foresight.textOf` joined all parts before it measured them.

## Fix
Both measure the text as it grows. A statement whose filled-in values pass the limit on a script's size is refused.

[Crashes now count](restarts-blamed-on-planning.md) against any other such path. A pool of 0.4.0 that this script had stopped started on its old folders under the fix, and failed the script. `FatalScriptTest` starts from that pool's job log.
