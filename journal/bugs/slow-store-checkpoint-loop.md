# A slow link to the store deposed every leader once a checkpoint was due

- **Harm:** pool down
- **Found by:** an independent tester (a model), core and promises
- **Test:** `WitnessWriterTest`, `TransferTest`

## How it showed
With 13 MB of history and 1 Mbit/s to the store, the witness's checkpoint needed 110 s. A leader fell every 67 s for as long as the link was slow.

## Cause
Each limit was a time, whatever had crossed. A checkpoint had 60 s. The doubling of a leader's wait was reset by each successor's first, small testimony.
A put was given up below 1 MB/s and begun again, and a deposed leader's put went on sharing the link.
Any large testimony could do the same, as could a successor's read of one.

## Fix
`Transfer` reports the bytes of whole objects as they cross, and gives a put up only when it stands still. A testimony's wait begins anew with each 64 KiB
beyond its furthest try, so a store that takes the bytes and then fails is left as before. Small testimonies have the same 6 s.
A leader that has stopped breaks its transfer off. A folder shows no progress, so the wait for checkpoints also doubles, and only a quick checkpoint resets it.

The first try kept the socket's timeout for the reply, and failed on the real link: the kernel still held over 5 s of the body when the last write returned.
Both waits now grow by the time that the last 8 MiB took, which on a fast link is next to nothing.

Costs: answers wait while a checkpoint crosses, and a leader whose own link is slow but moves no longer hands over for that.
