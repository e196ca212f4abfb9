# A whole read with no stated length was taken for whole wherever it ended

- **Harm:** lost data
- **Found by:** the author of the fix
- **Test:** `S3RepliesTest.aWholeReadHasTheObjectsFullLength`

## How it showed

By reading: `get` returned whatever came before the connection closed. Manifests, hints and the witness are read so. A ranged read at offset 0 also took a gateway's page for data.

## Cause

Neither the ETag nor the length of the reply was required.

## Fix

Both are. A reply with no length costs a HEAD, which must give the same ETag and the number of bytes that came. A ranged read needs the range, or the pinned ETag.
