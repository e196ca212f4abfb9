# A coordinator that was removed while it ran never exited

- **Harm:** misleads
- **Found by:** an independent tester (a model), as a lead that the author of the fix confirmed
- **Test:** `JoiningTest.aCoordinatorThatIsRemovedAsItRunsAsksToExit`

## How it showed
The manual says that it exits with 2. It stayed alive, and tried to join once a second.

## Cause
A refusal ended the process only at its start. Later, the supervisor tried again after every failure to join.

## Fix
The main thread ends the process with that refusal. Others are still tried again, since a state that looks erased or old may only be unmounted.
So one that a mistaken list has removed must be started again, once the list is mended.
