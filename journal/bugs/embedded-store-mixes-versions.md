# The fault check said that an output was written twice

- **Harm:** misleads
- **Found by:** `FaultCheckTest`, once, on a loaded machine
- **Test:** `EmbeddedS3Test`

## How it showed
Two outputs were each read with the right bytes, but with two ETags or times. That run's record was lost.

## Cause
S3Proxy's folder, and not Daybreak. A GET reads the file's time, then its ETag, and then opens it, each by name. An overwrite between them gives the new bytes with
the old object's time or ETag. With one completion each and a reader in a loop, 6 of 150 overwrites showed it, and 0 of 150 new objects. With that gap
widened to 100 ms in a copy of S3Proxy, one night of the check had five such violations, each with the replaced object's ETag. At 20 ms, two nights had none.

S3Proxy also publishes twice if two completions of one upload with `If-Match` overlap, which a lost reply or a new leader can bring about. S3 completes an upload once.

## Fix
`EmbeddedS3` repeats a read during which the file was replaced, and an upload's completions and aborts take turns. The rule is unchanged, and the night with the widened gap had no violation in 24 overwrites. The check now prints, below each
violation, what was seen of its job and output. The tests cannot hold S3Proxy inside those gaps, so they race it: 400 overwrites, and five large uploads.
