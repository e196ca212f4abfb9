# How nested values are held

Arrays, maps and structs must group, join, sort, move and spill. Those operators knew numbers and strings, and 84 files name a class of column.

## Options

- **Offset columns**, as in Arrow: a column for each leaf, and offsets for each array. Every operator and block format would need a new case.
- **Canonical bytes** in a column of strings, which are equal and ordered as the values are. No operator changes.

Loops written by hand for each ran over 2,048 arrays of 0 to 10 structs of two integers and a string of 6 to 15 bytes.
These are nanoseconds a row: the median of five alternate runs, and the worst. Other work was loading the machine, so trust only the ratios.

| Work | Bytes | Offsets |
|---|--:|--:|
| Copy chosen rows, as a move, a join or a sort does | 16 (18) | 45 (45) |
| Hash | 35 (36) | 65 (76) |
| Sum the last field of every element | 121 (135) | 6 (7) |
| Build from flat columns, as a scan does | 234 (252) | 0 |
| Bytes a row, before any packing | 103 | 155 |

## Choice

Canonical bytes. They are two to three times faster where rows move, and they spill and are counted with no new code. They lose
badly where a value is built or looked into: a scan that only sums a field pays about 70 ns an element that offsets would not.
The guess had been a factor of three there, and it is twenty. So a scan should drop unused fields before it encodes.

Each part starts with a tag that gives its length (`Tags`). Integers take only the bytes that they need, whatever their type, so widening an array's
elements costs nothing. A nested child is a whole value, so taking it is a view. Nulls sort first, as in Spark.
