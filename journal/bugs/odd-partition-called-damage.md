# Two odd partitions were reported as damage to the table

- **Harm:** misleads
- **Found by:** an independent tester (a model), connectors
- **Test:** `OddTablesTest`

## How it showed
A write that was partitioned by `TIME '24:00:00'`, or by columns named `"a b"` and `a_x20b`, failed and called the table's metadata damaged.

## Cause
Iceberg's times end before 24:00, and Avro spells both names `a_x20b`. Whatever the library throws is reported as damage.

## Fix
A new table gives the second partition field another name, so the write works. The time, and another engine's table with such fields, are refused by name.
