# A second pool on the same state took over the first's jobs and tokens

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoiningTest.aPoolWithOtherCredentialsTakesNeitherTheStateNorADisk`

## How it showed
`up --state` named a folder that a running pool used. The new pool listed the first's jobs, and the first had no leader from then
on.

## Cause
Nothing in the state said whose it was, so other coordinators looked like a change of members.

## Fix
The first coordinator writes the pool's id to `state/owner`, if that is absent, and one with other credentials is refused before
it writes to the witness. A state of an older version can be claimed only by a member of its last generation. Each join takes one
more read.
