# One team's sockets shut out all others, or filled the heap

**Found by** an independent tester (a model), on the guards between teams.

**How it showed.** A team logged in on all 8,000 sockets and opened no session. With 512 sockets that were each in the middle of a frame, a coordinator of 1 GiB ran out of heap.

**Cause.** Only sessions were counted, and a frame had eight hours to arrive.

**Fix.** `PortLimits` counts a socket for its team at login, and a message from its length until its reply, on both ports. A message with no room waits,
since closing its socket would cancel the session's statements. Polls and cancellations are too small to count, so they never wait. A frame has 60 s.

**Tests.** The first two of `clients/hive/test_ports.py`.

**A mistake in the fix.** At first a message kept its room until it was answered. An independent tester (a model) filled the room with waiting statements. A reader that waited for room then missed
its socket's closing, and that client's statement committed. A message now gives its room back as its call begins. A team's own stalled frames can still delay the reader.
