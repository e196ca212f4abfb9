# The night on 220 machines, again

## The question

On 62225b15, 220 workers ran the night at 30 to 45% of the efficiency of 30, and totals at 18%.
The storm of false silences and a worker's cost for each peer have since been mended, and one
machine shows both. It cannot show what comes next, because 220 real workers do not fit on it, and
loopback has none of the kernel's cost for each peer, which was nearly half of a machine's CPU.

**With those two gone, what limits 220 workers, and how much of it is the bare network?** The answer
decides whether two levels or owners should be built next. The pool is the same as before: 220
one-core workers, 22 stores, three coordinators and a client, and then 30 workers on the same commit.
