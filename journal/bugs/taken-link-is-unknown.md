# On NFS, a local folder cannot always show that it published

- **Harm:** never ends
- **Found by:** the author of the fix of `local-success-without-file`
- **Test:** `LocalOutputFaultsTest.aLinkThatWasMadeIsSuccessThoughItsOutputHasBeenTaken`
- **Open:** no call of NFS both refuses a taken name and leaves proof

## How it showed

The leader dies between the link that publishes a new output and its next call, and a reader removes the output before the next leader looks.
The job ends as `OUTCOME_UNKNOWN`, though the manual says that a local folder can always show a publication. `--overwrite` of a file that is there renames, and is not affected.

## Cause

NFS lacks `RENAME_NOREPLACE`. A link that was made and removed leaves only a new ctime on the staged file. So does a link that fails on a full ext4, and
so does a `chmod`. 0.2.0 took that ctime for proof, and reported successes with no output.

## Fix

None. Each of these was worked through, and not built, since it trades this stated failure for lost data or for a fault in plain use:

| Way | Why not |
|---|---|
| Trust the ctime if mode, owner and a control file are unchanged | A failed link and a death leave the very same state: success with no output |
| Look at the name, and then rename | It replaces another writer's file, for as long as NFS caches a missing name |
| Reserve the name by a link that leads nowhere, and then rename | Every reader of the folder sees that link, and Daybreak's own listings refuse one |
| Publish again | The reader gets the output twice |
| Count the staged file's links | It is 1 again once the output is deleted. It is 2 after a reader's `mv`, and after a backup by `cp -al` of a file that was never linked |
| Note the folder's time before the link | Any other file that comes or goes there changes it too |
