# An answer depended on each worker's time zone rules

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), checking the manual of 0.4.0
- **Test:** `TransportTest`

## How it showed

While a JDK update was rolled out, equal rows got different local times by the worker that read them.

## Cause

Each JDK brings its own rules, and nothing compared them.

## Fix

The rules' release is part of the handshake, and of the version that plans and runs carry. Nodes with different rules refuse each other, and a job that waits through
a change of rules is planned again. So a JDK update that changes the rules cannot be rolled out a node at a time with the whole pool at work.
