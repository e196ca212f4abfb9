# A waiting job read a file that was written after its grant was revoked

- **Harm:** pool down
- **Found by:** an independent tester (a model), record
- **Test:** `LogRoomTest.aPinIsMadeAgainIfAGrantGoesBeforeItIsLogged`

## How it showed

A pin that the store throttled was repeated until it succeeded, long after the revocation.

## Cause

Each try used the grants of the first.

## Fix

Each try takes the current grants, and a pin is logged only if its team has lost none since. Otherwise it is made again, which costs one more listing. A job that still waits for others now fails at the revocation, and not only when it comes to pin.
