# Resuming a night

## The problem

`night` submitted every job under a fresh key. To run it again after one failure repeated the jobs that had succeeded, and doubled their appends. A script that had failed at its third statement could only be run from its first.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where is a night's progress kept? | A file beside the client; a record of nights in the log; the jobs' keys | The keys. They are already durable and unique, and a client on another machine finds them with one listing for each job |
| What is an attempt's key? | A count of attempts; the id of the attempt before | The id. A count is wrong once the history has dropped the first attempt. With the id, two clients that race make one successor |
| Who decides where a script goes on? | The client cuts the text; the leader reads its log | The leader. Only it has the session, whose variables may come from tables that the script has changed since |
| Where does it go on? | At the statement that failed; after the last one that changed stored data | After the last effect. The failing statement's cause is often a temporary view just before it, whose edit would be ignored. And a check between the two must see the mended input. It costs a second session in the script's record |
| Are cached views computed again? | Yes; keep their rows | Kept, for a day. A script may copy a cached view's rows and then delete them from their source. A refilled cache could delete rows that were never copied |
| How is a change of a finished job found? | Send it again under its key, and let the fingerprint decide; compare what it names; compare what it has used | Parameters by the text, and tables by the names looked up, which each turn logs. By the text alone, a table behind a stored view or an `IDENTIFIER` was missed. The fingerprint covers every table and parameter of the night, so mending one table's path would have refused all the jobs that had succeeded |

## Tables that come and go

At first only a table that both runs declared was compared. Removing one, or adding one that hid the team's or the catalog's, went unseen, and the night reported as done a job that would now give another answer. So did a removed `dialect`, a new `after` and a new `daybreak_seed`.

The rule is now: all that the night says of a job counts, and of its shared tables and parameters each name that the job looked up, whether or not the night had it then. Two things were lacking for that.

- A script's turn logged only the night's own tables. It logs every name that it pins, writes or finds a view under.
- A query's record mixes the night's tables with the team's. Each attempt carries the night's table names, as a parameter (`JobDefinitions`). To fetch the team's tables instead would have blamed the night's file for a change of those.

A table `t` counts against a job that read `sales.t`, though it hides only the current schema's. That errs towards a refusal.
Once the history has dropped a job's text, any change of the night's tables or parameters refuses it, since only its fingerprint is left. It was taken as done before. That was tried once on a pool with a small heap, and has no test.

A job that waits for one that fails ends as `UPSTREAM_FAILED`. That uses none of its retries: it is submitted again once all jobs before it have succeeded.
