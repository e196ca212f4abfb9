# Cutting a CSV file without reading it

**Problem.** A large CSV file is read by many tasks, each from a byte offset. A line end at that
offset may be inside quotes, and nothing nearby need say so. A wrong guess loses or invents records
in silence.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| One task for each file | A 100 GB file takes one core |
| Count quotes in a first pass | It reads the file twice and adds a stage. It is also wrong for `5" disk`, a quote in an unquoted field, which real files have |
| Take the first line that parses, and check at the end that neighbours met | The check needs a round trip through the leader, and a valid file can fail it |
| **Follow both readings until one breaks** | Chosen |

At a line end the parser has only two states: between records, or inside quotes. `CsvBoundary`
follows both. A reading breaks on a wrong number of fields, on text after a closing quote, or on a
record of more than 2 MiB. That limit is what makes a file without quotes decidable, and its price
is 2 MiB read at each edge, so pieces are at least about 8 MiB. If both readings last, as they can
in a one-column file of quoted line ends, the task reads from the start of the file: slow, and right.

## The hole in the first argument

"The true reading never breaks" holds only for a valid file. Put a short record just after the edge,
and a stray quote after that: the true reading breaks, the false one lives, and the task starts after
the bad record without an error. So each task also works out where its successor will start, and
compares that with where it really ended. The first piece is right, and the rest follow by induction.
This doubles the cost of an edge. `SplitEdgeTest` has that file.

## What the tests found

Cutting at every byte found one fault: a JSON Lines piece that ended inside the byte-order mark lost
the first line, because that line then began after the piece's end and the next piece skipped it.

## Our own tokenizer

FastCSV makes a string of each field, and cannot start inside quotes, which the search needs. The
tokenizer only finds fields. A column is converted when it is asked for, and only in the rows that
pass the filter. JSON is Jackson's, with one parser for a window of lines.

## Files as people save them

120 rewritten forms of one CSV and one JSON Lines sample went through `daybreak reference`. None
crashed. One changed values in silence: `1, Oslo` gave `" Oslo"`. Spaces are now dropped if the
header is padded too. Numbers such as `1,234.50`, `$5` and `(3.00)` stay text, unchanged, as they do
in DuckDB; a row of totals with the right number of fields is read as a row.
