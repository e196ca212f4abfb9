# A backup that ends with a contested generation is refused without its metadata

- **Harm:** pool down
- **Found by:** an independent tester (a model), reading the witness
- **Test:** `WitnessTest.aCopyThatEndsWithAContestedFoundingIsRestored`
- **Open**

## How it showed

By reading, and then in a test: two coordinators offer a new generation under one number, and the pool is stopped before any leader writes the next testimony.
A copy of that bucket without metadata is refused with "no metadata says which object".

## Cause

Only the next testimony [tells which content won](state-backup-unreadable.md), and there is none.

## Fix

None was built. The contenders can have different lists of members, and coordinators with intact folders may have run in the winner's generation.
A guess was not shown to be safe for them, and [an earlier guess](backup-loses-checkpoint.md) lost data.
