# After a restore, an empty disk and a lagging member can erase the only whole log

- **Harm:** confirmed jobs are forgotten, with no refusal
- **Found by:** an independent tester (a model), who reviewed [a test's fix](unmarked-member-fails-joining-test.md)
- **Test:** `JoiningTest.suchADiskAndALaggingMemberEraseNoOthersLog`

## How it showed
One coordinator was away until a backup. It and a second confirmed a job while the third was down. Then `state` was restored and the
first one's disk wiped. The first and third started, and then the second, which joined without a word. The job was gone, and in one
of two runs Raft had erased it from that log too. With a mark for the first, the second is refused and keeps its log.

In 2 of 5 runs the second kept its entries instead, probably since the new leader had their term. Once it led, in one run, a job
that had succeeded after the restore was gone, and the forgotten one was back. 0.4.0 was not refused either.

## Cause
An empty disk with no mark passes for that of a member which has yet to run, so no generation begins. `Joining` compares a disk with
the state only when the generation has changed.

## What was considered
No fix was tried.

| Option | Why not yet |
|---|---|
| Compare within a generation too | An intact disk that is ahead of the state is just what brings that up to date. It would have to know that another leader has testified since, without its entries. Versions alone do not show that, so the disk's note would need a new format |
| Let every empty disk begin a generation | A new pool's slowest member would end its first generation, and the empty folders of a restore would end each other's |

## Fix, after 0.5.0

[One mark](../one-mark.md) replaced trails. While the state is behind the mark, folders that lack the marked log wait to hear from all, and never form a majority by themselves.
