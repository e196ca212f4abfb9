# A token that AWS refused at a HEAD failed jobs

- **Harm:** never ends
- **Found by:** the author of an earlier fix, by reading
- **Test:** `S3FaultsTest.aTokenThatAHeadIsRefusedForIsTheFaultOfTheKeysAndAnOutage`, `StoreTroubleTest.aJobOutlastsATokenThatIsRefusedForAWhile`

## How it showed
A proxy answered `400 InvalidToken` or `400 ExpiredToken` for a while, as AWS does during a rotation. A job that waited for another failed within a second, at its look at its output. It was not tried on AWS.

## Cause
The reply to a HEAD has no code, and only a 403 or 404 was followed by a GET to learn it. An expired token also counted as an answer of S3's, so such a leader never handed over.

## Fix
A 400 is followed by that GET too. An expired token counts as keys that the store does not know.
