# The manual said that every copy of a grant gets the first answer

- **Harm:** misleads
- **Found by:** an independent tester (a model), core and promises
- **Test:** none: the sentence was wrong, and the behaviour stays

## How it showed

A late copy of a grant acted once, but was answered with the team's present grants.

## Cause

The sentence was written with `Idempotency-Key`, in this release, and overlooked that those two routes read the list after they act.

## Fix

The manual says so. The present list is the true one: the first could show a grant that has been revoked since.
