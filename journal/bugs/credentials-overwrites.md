# `credentials` replaced another pool's `cluster.json`

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `OperatingTest.noCommandReplacesAnotherPoolsFiles`

## How it showed
A `cluster.json` that was in the credentials folder was replaced, with exit 0.

## Cause
Only the secrets were created if absent, and each only as its turn came.

## Fix
Every file is looked for before any is written. `up` likewise refuses a folder with another pool's `cluster.json`, and `token
create` a `.pem` that is another certificate.
