# A large submission deposed a leader at every try on a slow link between coordinators

- **Harm:** pool down
- **Found by:** an independent tester (a model), core and promises
- **Test:** `RatisSettingsTest`, and those of [the fragments](large-entry-deposes-leader.md) that have replaced `Crossings`

## How it showed
With 1 Mbit/s to the Raft ports, a submission of 0.9 MB was not accepted in 120 s, and a leader fell every 6 to 15 s while the client repeated it.

## Cause
An append had 6 s whatever its size. And after 3 s Ratis sent the entry again, behind the copy that was still crossing.

## Fix
`Crossings` gives an entry a second for each 32 KiB, but only while the leader has flushed it and waits for followers. So a leader's own hung disk,
and a stalled small entry, still end the term after 6 s. Ratis's timeout for appends is now the time of the largest entry, 128 s. The second copy went down the
same stream as the first, so it mended nothing, and a broken stream is still replaced at once. Votes and hand-overs keep their 3 s: the first try
lengthened those too, and closing Raft waits for a hand-over's call.

Cost: if followers answer heartbeats but do not store a large entry, the leader hands over later by that entry's time.
A leader still falls if the link's queue delays heartbeats by over a second, or gives a follower under 32 KiB/s.
At 1 Mbit/s the job now takes 13 s with one leader. At 600 kbit/s it took 21 s in one run, and 62 s and two changes of leader in another.
