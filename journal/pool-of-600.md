# The night on 600 machines

## The question

[On 220 workers](pool-of-220.md), four turns of 46e31d92 were right and none collapsed. The pool that Daybreak is built for has 600, and no night has been checked there.
One machine shows the leader with 2,000 light workers, and one real worker with 600 peers. It cannot show 600 real workers, 60 stores and their network together.

**Is the night right on 600 workers, with and without faults, and what limits it there? How much of that is the bare network?**
The pool has 600 one-core workers, 60 stores, three coordinators and a client. It takes one turn.
