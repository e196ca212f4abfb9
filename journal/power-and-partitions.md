# Partitions and losses of power, with scripts

## The question

Processes on one machine share a kernel, so a killed one keeps its unsynced writes and closes its sockets. Scripts, results, the warehouse and owners have been tried only so.

**Do the promises hold for them when machines are really cut off, and lose power and their unsynced writes?** The smallest pool that answers has a client with the store, three coordinators and five workers.

It runs on d9c10c52, and again after the last fixes to tables and to the exchange.

## The runs

| Code | Seed | Faults in about seven minutes |
|---|---|---|
| d9c10c52 | 73501 | 13 partitions and 16 losses of power, and then one of all coordinators together |
| c19b5df7 | 73517 | 10 partitions and 18 losses of power, three of them of all coordinators together |

[The check's page](checking-scripts.md) has the method. Every promise held in both runs, over 805 and 1,086 changes of tables.
The second run's first start recorded nothing, because its recorder waited for 60 nodes and not eight.
