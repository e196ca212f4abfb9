# A spilled part was read back a whole chunk at a time

- **Harm:** never ends
- **Found by:** an independent tester (a model), lineage
- **Test:** `PartContentTest.aChunkThatThePoolRefusedIsReadBackInSmallBlocks`, `scripts/check-known-issues uploads-exhaust-heap`

## How it showed

Three copies to CSV at once killed a worker of 320 MB.

## Cause

A part that was refused memory went to disk as whole chunks. Each pass of its upload read them into a buffer
that nothing reserved, and many uploads run at once.

## Fix

It is spilled, and so read, in blocks of 128 KiB.

That first broke outputs with a large footer, as `ReadBackTest` showed in the full check: the same class holds each row group's metadata, which was then
read back in pieces, and the job failed. Such records now stay whole.
