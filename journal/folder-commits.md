# How a folder's files appear

Workers write a folder's files where no reader looks, and the leader brings them in once their list is logged. On a disk that is a rename. A bucket has none, so each file was copied, 128 at a time.
The store made the copies, but readers waited for all the bytes, and the bucket held them twice.

| Option | Why, or why not |
|---|---|
| Workers make the copies | It needs a stage after the logged decision, and the time still grows with the bytes |
| Workers write the final keys | A failed job's files would be visible, and a paused worker's could come back |
| Each file waits as an open upload to its own key | Chosen. One request completes it, at most once, whatever its size |

A file under 1 MiB is still copied: that takes three requests, and an upload takes six.

MinIO lists uploads only for a key that is known. So a worker first puts an empty object among the waiting files, from whose name a sweep learns the key. Whether a file still waits is asked of the upload itself, so those objects go only after `_SUCCESS`, a thousand in a request.

The check of scripts found one leak in the first version. An overwrite deleted the empty objects of a job that had just been cancelled, before that job's sweep. An overwrite now aborts the uploads that they stand for.
After that fix, seeds 6, 10 and 12 of the check had no breach, in 189 writes of folders and 546 changes of external tables, `CREATE TABLE AS` among them. All three have a warehouse.

The time of a large commit has not been measured. The leader still makes two requests for each file, 128 at once, and the sweep one more.

## A directed check

At a7b993d6, real processes wrote six large files a job to MinIO. Leaders were killed between completions and workers after their parts, jobs were cancelled, overwrites raced, and completions lost their replies or came late. No row was lost or doubled, and `_SUCCESS` was true at each look.

Uploads that opened after the sweep stayed open. Workers that were paused through a cancellation left six, so a worker now aborts an upload whose part is no longer wanted, and they leave none.
A request to open one that the store took after the worker had given up on it still left an empty upload. Holding such requests for 6 s during a cancellation left four, before and after that change.
The job was swept again for 15 minutes, but the first sweep had deleted the marks that name its keys. The leader now remembers those keys (`LateUploads`). Keeping the marks would also outlast a change of leader, but would leave a hidden folder in every cancelled output for that long.

Seeds 4171 and 5303 of the check of scripts, with a REST catalog and 60 s of load, made 34 writes of folders and 81 changes of external tables. All 14 breaches came of `lost-schema-request-waits`: four jobs waited, each with two hidden namespaces, and held up both runs.
