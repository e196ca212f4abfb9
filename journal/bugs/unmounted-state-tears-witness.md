# A state folder that was unmounted for seconds left a gap that later stopped the pool

- **Harm:** pool down
- **Found by:** an independent tester (a model), operator
- **Test:** `WitnessTest.nothingIsWitnessedBelowABareMountPoint`, `JoiningTest.aStateWithAGapEndsNoGenerationThatWorks`

## How it showed
The leader acknowledged work below the bare mount point. Later one new disk made all three coordinators leave for a generation
that none could build.

## Cause
A leader's usual testimony is one write, with no look at what is around it. And a coordinator ended the working generation before
it knew that it could build the next.

## Fix
In a local folder the witness looks for its `owner` file before and after each testimony, and before each listing, so the leader
waits. A coordinator that would begin a generation first checks that every testimony since the checkpoint is there, and otherwise
stays out.
