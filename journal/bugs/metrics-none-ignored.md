# Values entered manifests although the table's metrics were `none`

- **Harm:** a leak
- **Found by:** an independent tester (a model), in a review of 0.3.0
- **Test:** `OddTablesTest.aManifestHasOnlyTheMetricsThatItsTableAllows`

## How it showed
With `write.metadata.metrics.default=none`, each column's least and greatest value was in the manifest.

## Cause
No write property was read.

## Fix
`FileMetrics` applies the library's `MetricsConfig` as the commit is built. A table that sets no default keeps whole bounds, where the library would cut them to 16 characters.
