# A part that the store takes in late can leave its upload open

- **Harm:** never ends
- **Found by:** the check of the promises
- **Test:** `WhoseFaultTest.anUploadWaitsForAPartThatTheStoreHasNotAnswered`
- **Open:** the fix that was tried breaks another promise, and covers only a worker that lives

## How it showed

A proxy held back a part's last bytes, after they had left the worker. The part was sent again, the job succeeded, and the held bytes were let go.
MinIO before May 2025 then lists the upload as open, ignores an abort of it, and purges it after a day. No reader sees it, and the output is right.

## Cause

The worker resets a silent request, and takes that for its end. S3 cannot fence a request whose bytes have left.

## Fix

None. One was built: a part whose last bytes have left is never reset, it waits 640 s for its answer, and the leader waits 15 minutes for a cancelled duplicate.
With that the case passed on real processes (one run), and no upload was left.

It was not kept. A worker cannot tell a held part from a dead connection, so every connection that dies after a part's last bytes, and every worker that is lost as it uploads,
would hold its job for those minutes. The promises give a silent call 5 s, and have a job finish on any one worker. Without the reset, a partition that heals also delivers parts that are discarded today.
Any shorter wait only moves the moment at which a part is too late. So the choice is between an unseen leftover in one old store, and stalled jobs in all.

The two histories: a part's bytes have left and no answer comes, because the connection is dead, or because they are held on the way. The worker sees the same in both, for any length of time.
An abort after the completion, which would serve both, is what that store ignores.
