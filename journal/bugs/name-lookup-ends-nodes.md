# A node that started while DNS was away was never restarted

- **Harm:** pool down
- **Found by:** an independent tester (a model), operator
- **Test:** `JoiningTest.aPortThatIsTakenIsWorthAnotherTryAndBeginsNoGeneration`

## How it showed
Both kinds of node exited with 2.

## Cause
Any failure to listen was reported as a wrong argument.

## Fix
Any failure to listen exits with 1, which the systemd units retry.
