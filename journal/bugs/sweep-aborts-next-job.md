# A cancelled job's sweep aborted the next job's upload

- **Harm:** misleads
- **Found by:** an independent tester (a model), the core
- **Test:** `SweepTest`

## How it showed
A job was cancelled as its upload was opened, and another was submitted for that output. In a slow store the first one's sweep listed the second's upload before it had parts.
The abort landed while a gateway answered the completion with 502. The job ended as `OUTCOME_UNKNOWN`, with nothing published.

## Cause
The sweep spared only the upload that the log named as it began.

## Fix
A coordinator remembers each upload from before it asks for it, and a sweep consults that after it has listed. If an id for that key is still on its way, the sweep is tried again.
So the abort is never sent, and how late it would land does not matter. Holding the next job back until the sweep has returned would let one hung listing stop it.

A deposed leader that wakes in the middle of a sweep does not know of its successor's uploads. Its abort still makes such a job upload anew, or, with a lost reply too, [end in doubt](deposed-sweep-aborts-upload.md).
