# A cancellation was given up during a long outage

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing the fixes to clients and connectors
- **Test:** `StatementRunTest`

## How it showed

With no leader for 135 s, an `INSERT OVERWRITE` that had been cancelled and closed committed under the next one.

## Cause

The gateway stopped after its client's 60 s of patience.

## Fix

It tries until a leader answers, for every question about a statement that was sent.
