# An old backup of the state erased the coordinators' newer logs

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoiningTest.aStateOfAnEarlierGenerationErasesNoDisk`, `JoiningTest.aGenerationThatBeginsFromAnOlderStateErasesNoDisk`

## How it showed
`state` was restored from a backup of an earlier generation. All three coordinators deleted their logs, and acknowledged jobs,
keys and a revocation were gone.

## Cause
Only an empty witness was refused. A coordinator joined whatever generation the witness had, and deleted the logs of all others.

## Fix
A coordinator refuses a state if its disk has a later generation, or another of the same number. It also notes on its disk, once a
second, the version that it has seen witnessed, and neither begins nor joins a generation that starts below that. The log alone
cannot tell, since its end is often not witnessed. Intact disks of the state's own generation still bring it up to date.

While the log grows, each coordinator reads the last testimony and syncs a small file once a second. A backup that is less than
about a second older than the disks is not noticed.
