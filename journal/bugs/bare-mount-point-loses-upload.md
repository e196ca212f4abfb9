# A worker without the shared mount called an upload gone

- **Harm:** never ends
- **Found by:** the author of the fix of `worker-without-mount`
- **Test:** `LocalOutputFaultsTest.aWorkerThatSeesABareMountPointSaysSo`

## How it showed

If the output lay directly in the mount point, that worker found the output's folder but no upload in it. The leader opened one upload after another, and the job could fail as `UPLOAD_GONE`.

## Cause

Only a missing folder counted as a missing mount.

## Fix

A local upload's id holds the inode of the folder that it was opened in. A worker that has another folder there reports its own fault, and is tried against the others.
The id is still a UUID, and older ones are judged as before. If the output's folder is deleted and made again under a running job, its upload is now given up after a minute, and not at once.
