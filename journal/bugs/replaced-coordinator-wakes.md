# A replaced coordinator that woke ended a generation every ten seconds

- **Harm:** pool down
- **Found by:** an independent tester (a model), operator
- **Test:** `JoiningTest.anOldDiskThatCannotListenLeavesTheOthersInPeace`

## How it showed
A hung follower's name was moved to a new machine. Once the old one woke, the pool lost its leader again and again.

## Cause
Its disk lacked what the witness had seen under its name, so it began a generation. Only then did it find that it could not listen
at its host.

## Fix
It begins one only if it can listen on its Raft port.
