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
| How is a change of a finished job found? | Send it again under its key, and let the fingerprint decide; compare what it names; compare what it has used | Parameters by the text, and tables by use, which each turn logs. By the text alone, a table behind a stored view or an `IDENTIFIER` was missed. The fingerprint covers every table and parameter of the night, so mending one table's path would have refused all the jobs that had succeeded |

A job that waits for one that fails ends as `UPSTREAM_FAILED`. That uses none of its retries: it is submitted again once all jobs before it have succeeded.
