# A coordinator exited with the code that is never retried, for a fault that would pass

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoiningTest.aPortThatIsTakenIsWorthAnotherTryAndBeginsNoGeneration`

## How it showed
It was restarted while its temporary folder was full, and exited with 2.

## Cause
Every `IOException` at the start was reported as a wrong argument, as was a port that was taken.

## Fix
Those exit with 1, on workers too. Only a mistake that the operator must mend gives 2.
