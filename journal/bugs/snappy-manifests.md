# Snappy manifests were called damaged

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergDamageTest.snappyManifestsAreReadAndATableThatAsksForThemIsWritten`

## How it showed

A table that asks for snappy manifests could not be written, nor read once Spark had written it.

## Cause

Avro's codec needs a native library that was not shipped.

## Fix

`AvroSnappy` reads them in Java, and Daybreak's own manifests are gzip in such a table. Shipping the library was
rejected: a failure to unpack it lasts until a restart. An unknown codec is `NOT_SUPPORTED`.
