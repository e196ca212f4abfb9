# A wrong clock is read off the wire

When a leader's clock jumped by hours, submissions were refused with `ACCESS_DENIED`. The store's 403 to a
`HEAD` has no body, and so no code that names the clock.

The SDK does see the cause, and corrects its signing clock. But it then throws a copy of the exception, and
the copy's builder drops the offset (read in the bytecode of 2.59.7, whose sources were not to be had). So
`isClockSkewException` is false on whatever a caller catches. The first fix relied on it, and its unit test
passed because it built the exception by hand.

Each rule met six jumps of up to 60 hours, made with libfaketime, against MinIO, with four calls at once:

| Rule | `HEAD`s refused | Reads, listings, writes and parts |
|---|---|---|
| Ask the SDK's exception | 48 of 48 | None refused: their replies have a code |
| Also believe a 403 with no code only the third time | 0 of 48 | None |
| Compare the request's signed date with the reply's date | 0 of 48 | None |

The last was kept alone. The second passes only by counting: it fails under three jumps in a row, and
slows every true refusal. With every node of a cluster under libfaketime and 20 jumps in 40 s, all 743 jobs
succeeded under one leader (commit `f8a7ccf`).

The rule first seemed to work because the trial swallowed a `NullPointerException`. The SDK's own
interceptor reads the details of a failed `HEAD`, and replaces them if they have no message.
