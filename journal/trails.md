# Telling a restart from a restore

After 0.5.0, [one mark](one-mark.md) replaced all of this.

## The problem

Since [0.4.0](restores.md) every stop of all coordinators counted as a possible restore, and each unfinished job needed its outputs' proof that it had not acted.
Outputs are changed by others too, so that erred both ways. A [plain restart failed scripts](bugs/restart-fails-script.md), and a restore still
[published twice](bugs/restored-job-publishes-twice.md), [repeated a statement](bugs/second-restore-repeats-statement.md) or [erased rows](bugs/resent-script-erases-its-rows.md).

The pool's own bytes are the same in both cases. So some record must lie where a restore does not reach.

## The rule

A job has a *trail* of empty objects outside `state`. The first is written before the job is logged. Each commit, and each change of the catalog, adds one after the witness holds its decision and before its first request.
So does each other turn of a script, and its end, before the script moves on.
A job that is older than the last cold start reads its trail before it commits or ends.

| The trail | Means | The job |
|---|---|---|
| Has its first object, and the log knows all others | Nothing was forgotten | Goes on as after a failover |
| Has a commit of this very job that the log lacks | It may have published | Succeeds if the output shows that. Goes on if the table, or an upload that is still open, proves otherwise. Else `OUTCOME_UNKNOWN` |
| Has another of the script's, or of its key | The script went on | `OUTCOME_UNKNOWN` |
| Has only a turn that the log lacks | There was a restore, and statements may have run to no effect | Needs its outputs' proof |
| Is missing | Nothing | Needs its outputs' proof, as before |

Scripts with one team, key and text share a folder, and a keyed script lists it before its first statement.
Objects are only added, so a backup that is copied over the folder hides none. A sweep deletes the first object first, and a reader asks for it last.

## Which place vouches

A place vouches for an output only if no copy of a folder can take the place back with `state`, and leave the output. So if the place and `state` are both local, it vouches for what lies in its own folder. Otherwise it vouches for everything.
The catalog's names count as lying in the catalog's folder, [unless their tables lie elsewhere](bugs/local-trail-vouches-too-widely.md). `Trail.vouchesFor` is that rule.

`PlaceSearch` adds places until all that the job changes has one. Every announcement goes to each. A [refusal](bugs/one-500-costs-trail.md) counts as lasting after 5 s.

## Where it lies

In a store that the job needs anyway, so that it waits for nothing else.

A job that changes the catalog keeps it with the catalog's tables: whoever takes those back in time has undone the effects too. A job still looks at an output elsewhere, and believes what it finds there, but needs no proof from it.

A REST catalog has no request for its folder. A staged table is offered `ROOT/SCHEMA/TABLE`, so a leader stages one in up to seven schemas and takes the commonest root. In a catalog with no schema it makes one for a moment.
The job logs its place, and [a note](bugs/resent-script-misses-its-trail.md) keeps each answer for the check of keys. This was tried only against Iceberg's own server.

Any other job keeps it beside `state`, if that is in a bucket. A local state's folder is what people copy, so there the trail lies above the output: as high in its bucket as the pool may write, or on its disk,
just outside the state's folder or else in the highest folder that the pool may write. Many pools may share such a place, and `up` is often deleted and made again, so each has its own folder there, named after its [first credentials](bugs/restored-elsewhere-forgets-keys.md).
A coordinator sweeps only those that it has used since it started, so a deleted pool's stay.

## Options that lost

| Option | Why not |
|---|---|
| A step that marks a restore | Images are put back without it, so an unmarked start would still need the outputs' proof, and restarts would fail as before |
| A seal at a clean stop; intact Raft folders; workers as witnesses | A backup holds the seal, an image the folders, and a worker that was cut off vouches falsely |
| A folder in the user's home, for all outputs | A machine's image takes it back and leaves the bucket, so it would vouch falsely where 0.4.0 asked for proof |
| One counter for the pool | A copy over the warehouse takes it back. It would also doubt every job for the act of one |
| A note beside each output | It goes with the folder that a loader takes, and litters teams' folders for 35 days |
| Properties of a namespace in a REST catalog | They are optional, bounded, and seen by every user |
| Announcing before the decision | A restart between the two would look like a restore |

## What could not be deleted

`ScriptTraces` serves the scripts that 0.4.0 left unfinished, since an upgrade stops all coordinators, and pools that may write to neither place. Airflow's comparisons and the check of parameters use it and `Foresight` too.
With a trail it no longer looks at any name in the catalog.

## What it costs

One small write at each submission that may change something, one before each commit, and one for each of a script's turns and its end. A keyed script lists each place that its trail may have. None of this was timed.
A commit now waits while its trail's store is down, and fails unsent if that store keeps refusing it.
After a true restore, a script that had announced a later statement stops even if that statement had no effect.

## Wrong steps

The first version announced only a script's first change under each leader, since a flag outlived its turn. The test that restores at every step showed it: a restored script dropped a newer table.

The next announced only effects. But a `DROP TABLE IF EXISTS` that finds no table has none, and after a restore it dropped a newer one. The Python client's test of restores gave the lead.
Hence turns are announced too. At first they had [one try](bugs/no-trail-repeats-script.md).

The first object had one try in each place. Under the check of scripts, with spoilt writes, both failed, and a restart then failed that script. Five were [not enough either](bugs/blip-leaves-job-without-trail.md).

An independent tester (a model) erased rows by restoring `state` under another path, which was part of a key's folder. It no longer is, so pools that share a place also share their scripts' keys.
The same tester failed jobs with a store that took trails but refused their listing. A leader now lists a place once before it uses it.
