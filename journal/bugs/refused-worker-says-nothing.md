# With TLS, a worker of another release did not log why it was refused

- **Harm:** misleads
- **Found by:** a reviewer (a model), who left one worker out of an upgrade
- **Test:** `TransportTest.anotherVersionIsToldOursEvenIfTlsStillHoldsIt`

## How it showed
The worker never came up, and its log was empty. Only the coordinators' logs named the two versions.

## Cause
The worker's greeting came with the end of the TLS handshake. The coordinator closed the channel at once, and TLS dropped its own greeting, which it had not sent yet.

## Fix
A node closes the channel only once its greeting is written. A coordinator of 0.3.0 still tells a newer worker nothing.
