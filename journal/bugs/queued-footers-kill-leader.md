# Pinning many tables with footers of megabytes still ran the leader out of heap

- **Harm:** pool down
- **Found by:** an independent tester (a model), trying the fixes to the coordinator
- **Test:** `FetchedFootersTest`, `ExaminerTest.largeFilesAreNotHeldWhileAnEarlierOneIsLate`

## How it showed
32 tables of 50 files with footers of 3.3 MB killed a coordinator of 1 GiB within 14 s, as 32 jobs or as one. 256 such tables killed one of 4 GiB.

## Cause
The [earlier fix](wide-footers-kill-leader.md) bounded the footers that are being parsed, but each was read before it queued for that. A read that queued for 2 s
counted as hung, so more threads started, and each read another.

## Fix
A footer's bytes count against an eighth of the heap from before they are read, and so does the window of a footer that is too large to hold. Callers take turns.
A pin also drops large footers that overtake a late one as they come. It had held up to 47 of them until that one came.

It costs this: the share is held while the store answers, so many large footers below a slow prefix can delay other large ones. Footers of up to 1/16,384 of the
heap, 256 KiB by default, never wait for it. Not built: to begin each pin with one read, which saves parsing but adds a round trip to every submission.
