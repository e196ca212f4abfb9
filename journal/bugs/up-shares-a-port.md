# Two local clusters were given one port

- **Harm:** misleads
- **Found by:** CI
- **Test:** `FreePortsTest`

## How it showed

`PublishingTest` failed in its set-up, as a coordinator of its new cluster could not listen on port 11059. Other tests were starting clusters beside it.

## Cause

`up` chose ports at random among those that nobody listened on, and its nodes took them seconds later. Another `up` could choose the same one meanwhile,
or one of a coordinator that a test had killed. Which process took 11059 is not known: the log was gone.

## Fix

A cluster takes a block of 25 ports. `up` holds the first until its nodes listen, and passes over a block in which any port is in use. It starts looking
by the clock, so a cluster that is wholly down keeps its ports for about 14 minutes after it was made, and later only by luck.
The fixed ports of the driver's tests, and those of the Python tests, now lie below the blocks.

A loopback address for each cluster was the other idea. macOS has only one, and scripts expect 127.0.0.1.
