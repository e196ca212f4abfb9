# A plain restart of all coordinators failed scripts

- **Harm:** an unjust failure
- **Found by:** independent testers (models), of the parts "journal", "manual" and "promise-check"
- **Test:** `ScriptRunTest.aScriptOutlivesAPlainRestart`, `aRestartAtAnyStepFailsNoScript`; `restart-or-restore`, on real processes

## How it showed
A script ended as `OUTCOME_UNKNOWN` if it had yet to `CASCADE`, or if the script before it had created its table. So did an append whose table was made meanwhile.

## Cause
The pool could not tell the restart from a restore, and such a name cannot prove that the script has not acted on it.

## Fix
[A trail](../trails.md) outside `state` proves that. [One beside a local `state`](local-restart-doubts-job.md) cannot.
