# Nested columns in Parquet

The engine [holds a nested value as ordered bytes](nested-values.md), a row at a time. Parquet holds each leaf as a column, with levels that say where lists end and what is null.

## Reading

`NestedSchema` turns every form of list and map into one tree, so nothing after it knows the older forms. `Projection` matches that tree to the scan's type by name,
after `ColumnsById` has given an Iceberg file's fields today's names. `Assembler` then walks the leaves that are needed, and writes each row's bytes.

A leaf is read in blocks of entries that ignore rows, by the decoders that flat columns use. So a list of a million elements needs no larger buffer than any other, and may cross pages.
A block's values are decoded only if one of them is wanted. The first leaf's levels decide the shape, and every other leaf's are checked against them, so a damaged file fails and gives no shifted values.
A struct of which a file has no wanted field still needs one leaf, for its nulls and its lists' lengths.

parquet-java's record assembly was not tried. It needs Hadoop's classes, and would have meant a second set of page readers, with other rules for calendars and statistics.

## Writing

`Shredder` appends levels and values to the buffers of flat columns, and each leaf is one page in each row group. A nested value counts four times its bytes towards a row group's 16 MiB,
since a small number grows from two bytes to eight as it is taken apart. The bytes of flat outputs are unchanged.

Manifests get no metrics of nested fields. Daybreak skips no file by them, and other engines then read the file.

## JSON Lines

0.3.0 read arrays and objects as text, for `->>`. The first try inferred nested types, and let `->>` print them as JSON again. That changed answers: beside a `2.5`, a `1` came back as `1.0`.
So `JsonColumns` checks the query with each such column as either type, and keeps it as text where the query would otherwise fail or print it.
A query that uses one column in both ways, as in `p.n` and `p ->> 'n'`, at first still got the printed form, as in DuckDB. Now the table gets a hidden column with the text, and `JsonTexts` carries it beside the value.
A hidden field inside the struct would have needed no carrying, but would have made `1` and `1.0` two groups. A second scan column of the same name broke the planner's maps by name.
