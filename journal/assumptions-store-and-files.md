# What the code assumes of S3 and Parquet

A model that had not written `storage` read its assumptions against these sources. None of it was run
against AWS itself. Each fix has a test that failed before it.

- **S3:** the user guide's [multipart limits](https://docs.aws.amazon.com/AmazonS3/latest/userguide/qfacts.html),
  and the API reference as the SDKs carry it, for `CompleteMultipartUpload`, `PutObject` and
  `GetObject` with their conditional headers.
- **S3Proxy:** `S3ProxyHandler.java` at f8859ad6, the nearest source to 4.1.0 that was at hand.
- **Parquet:** `parquet.thrift` and `Compression.md` of apache/parquet-format at 24102ed.
- **The JDK:** `GZIPInputStream.java` of Temurin 25.
- **The AWS SDK for Java:** its guide's page on the default credentials chain, and its own error messages.

## Mismatches

| We assumed | The source says | What happened | Now |
|---|---|---|---|
| A store that is silent for 5 s has stalled | Completing an upload can take minutes. AWS sends spaces at no stated interval, and S3Proxy sends nothing during a conditional completion | A large output's commit would time out and be uploaded anew | Completing more than 16 parts may be silent for 10 minutes |
| A part can have any size | 5 GiB at most | Equal rows fall in one range, so one encoder made them and one part held them, all in memory | A large encoder's bytes are cut among parts, and a part spills to disk. One that is still too large fails with `LIMIT_EXCEEDED` |
| Every 5xx passes | S3Proxy answers 501 if its backend has no conditional writes | The write counted as doubtful, so it was tried for ever | Refused, with the cause |
| A page of a listing with no token is the last | `IsTruncated` says whether it is | A store that gave no token would have lost files in silence | Refused |
| Bounds are right if the footer gives their order | Arrow before 4.0 compared a decimal's bytes as signed: [apache/arrow#42906](https://github.com/apache/arrow/issues/42906), [apache/parquet-java#1615](https://github.com/apache/parquet-java/issues/1615) | A filter could skip row groups that matched | Such bounds are ignored |
| `GZIPInputStream` fails on a damaged file | `readTrailer` takes a later member whose header is bad or cut for the end of the file | Five of a file's ten rows were read, and the job succeeded | `WholeGzip` demands a member wherever bytes remain |
| The SDK's default chain has every source of credentials | Web identity and assumed roles need its `sts` module, and single sign-on `sso` and `ssooidc` | A node with a role found no credentials | The modules are shipped. Web identity was tried against a loopback stand-in for STS; single sign-on was not tried |
| A key can have any length | 1,024 bytes of UTF-8 at most | The store's own error reached the user | Refused, with the limit |

## What held

| Assumption | Source |
|---|---|
| Parts but the last have 5 MiB or more, and there are 10,000 at most | The limits |
| A completion can answer 200 and then fail in the body. That is doubtful | `CompleteMultipartUpload` |
| A failed condition is 412. After 409 the upload must be made anew, which a doubtful reply leads to | `If-None-Match` of the same |
| `If-Match` on a key that is gone is 404, and is a failed condition | S3Proxy, which copies S3 in this |
| Lists of uploads come 1,000 at a time, and are paged | The limits |
| A missing null count is not zero | `Statistics` |
| Bounds may be cut short, so they only bound | `Statistics` |
| The old `min` and `max` were compared as signed, so they serve only signed types | `Statistics` |
| A NaN bound is ignored, and NaN may be present whatever the bounds say | `ColumnOrder` |
| INT96 and intervals have no usable bounds | `ColumnOrder` |
| We write a zero minimum as −0.0, and write `column_orders` | `ColumnOrder` |
| A gzip page may have several members | `Compression.md`. The JDK reads on whatever `available()` says, and the page's length is checked |

## Later assumptions

Another model read those that came after `be10f5e`. None was a mismatch.

| Assumption | Source |
|---|---|
| A write that is answered with 500 may have taken effect, so the key is still looked at | The user guide's [error best practices](https://docs.aws.amazon.com/AmazonS3/latest/userguide/ErrorBestPractices.html) |
| A part that is on its way may outlive an abort | `AbortMultipartUpload`, as the SDKs carry it |
| A true denial is not taken for a wrong clock for ever: the SDK corrects its clock after any refusal whose dates are 4 minutes apart, which is the test that `WrongClock` uses too | `ClockSkew.java` at 0131c08 and `AwsServiceException.java`, both of other versions than the build's |
| An interval's days and milliseconds are unsigned and independent, so over a day of milliseconds is valid | The format's text on `INTERVAL`, as other projects quote it |
| A 404 to `HeadBucket` means that the bucket is missing | `HeadBucket` also allows a 404 for a lack of rights. It is asked only after the key's `HEAD` gave 404, and the nodes need the right to list anyway |

No source was found for two, which `docs/promises.md` therefore states as assumptions: that a call which is
answered with 500 or 503 takes no effect *later*, and that none does after 15 minutes.

## Departures that stay

- Without `column_orders` the format leaves `min_value` undefined. We use it for signed numbers,
  where every order agrees.
- The format's newest text asks writers for `nan_count`. We write no count, and no bounds for a
  chunk that has a NaN.
- The deprecated LZ4 codec is read in Hadoop's frames only. Early Arrow's other forms are an error.
- An output is limited by the store's largest object. Nothing checks that before the upload.
- Object Lock was tried on MinIO only.

## S3Proxy's `If-Match`

[The finding](object-store.md#s3proxys-if-match-is-not-atomic) is right. The source says that its file
stores resolve `If-None-Match` as they write, and that `If-Match` is a check followed by a write. So
no test can demand one winner of a race there. `ObjectStoresTest` still races `If-None-Match` on both
stores and `If-Match` on local paths, and demands one winner on S3Proxy when writers take turns.

The only write that uses `If-Match` is the completion of an `--overwrite` job. One live job owns a
key, so its rivals are its own earlier uploads, which have the same bytes, and outside writers.
`docs/promises.md` states both the assumption and the exception.

## Settings that were ignored

- **The object-store layout** exists to spread keys. The hash stands before each name, in the job's folder, and not in folders above it as in Iceberg's library: the sweep of a failed job needs one prefix, and a bucket needs no slash to split one.
- **`write.data.path`** is refused. Grants, sweeps and the evidence of a commit all rest on the table's one folder, and a sweep runs when the plan is gone.
- **SigV4** is refused, since Glue and S3 Tables also refuse staged creation, and neither could be tried. **Vended credentials** would have to reach every worker and be renewed there.
- **Directory buckets** are known by the suffix that S3 reserves for them, and writes are refused.

All were tested on stand-ins only.
