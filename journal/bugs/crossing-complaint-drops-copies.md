# A stage was made again though all its holders had drained

- **Harm:** lost time only
- **Found by:** giving every worker notice at once, just as a stage ended. About one aimed try in ten showed it
- **Test:** `BlameTest.aComplaintThatCrossesWithItsAnswerCostsNoRun`

## Cause

A task complains of missing runs again at each piece of news, such as the loss of a second holder. The leader answered the first complaint with the heirs, and 2 ms later read the second.
It took that for proof that the heirs did not offer the runs, and had them deleted. The same could follow any loss of several workers whose runs had copies.

## Fix

A complaint counts against the named holders only if its worker had by then answered a ping that was sent after them. An earlier one waits for that, and is answered again.
So a run that its live holder really lacks is made again about half a second later than before.
