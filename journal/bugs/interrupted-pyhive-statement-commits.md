# A statement committed after its client had been interrupted

**Found by** an independent tester (a model), on the clients, while trying to break the fix of the closed socket.

**How it showed.** After two Ctrl-C within PyHive's `with connection:`, an `INSERT OVERWRITE` committed 17 s after the process had ended.

**Cause.** The first interrupt sends `CloseSession`. The socket's reader took that frame and waited for the call before it, so it never saw the socket close.

**Fix.** The reader never waits for a call. Calls are chained behind it, at most eight.

**Test.** `test_a_socket_that_closes_behind_a_second_call_cancels_its_statement`.
