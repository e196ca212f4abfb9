# Partitions and losses of power, with scripts

## The question

Processes on one machine share a kernel, so a killed one keeps its unsynced writes and closes its sockets. Scripts, results, the warehouse and owners have been tried only so.

**Do the promises hold for them when machines are really cut off, and lose power and their unsynced writes?** The smallest pool that answers has a client with the store, three coordinators and five workers.

It runs on d9c10c52, and again after the last fixes to tables and to the exchange.
