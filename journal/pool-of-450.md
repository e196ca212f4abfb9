# The night on 450 machines

## The question

[On 220 workers](pool-of-220.md), four turns of 46e31d92 were right and none collapsed. The pool that Daybreak is built for has 600, and no night has been checked there.
One machine shows the leader with 2,000 light workers, and one real worker with 600 peers. It cannot show 600 real workers, 60 stores and their network together.

**Is the night right on 600 workers, with and without faults, and what limits it there? How much of that is the bare network?**
A pool with 600 one-core workers has 664 machines, and no more than 500 could be had. So the question is put to 450 workers, with 45 stores, three coordinators and a client, for one turn.

On 46e31d92 every answer was right, and no healthy worker was given up. The first night took 67.1 s, the second 56.8, totals 56.4, and a night with 22 workers wiped and the leader killed 60.4.
So the pool does not collapse, but a worker does only about half as much as one of 30.

## Even shares, and longer blocks

The traces showed that an overfull holder ended most stages, and that totals moved 430 million blocks. The changes for those could be tried only in the model, which lacks the stores and the network.
**In turns on one pool of 450, are they faster than 46e31d92, do more replicas help, and what does the bare network give?** A smaller pool has other numbers of replicas and rounds.
