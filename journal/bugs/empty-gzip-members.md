# Many empty gzip members overflowed the stack

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to files
- **Test:** `GzipMembersTest.anyNumberOfMembersMayBeEmpty`

## How it showed

A `.csv.gz` with 20,000 empty members in a row, as an appender leaves that has nothing to write, failed its submission with a `StackOverflowError`.

## Cause

The JDK's `GZIPInputStream.read` calls itself for each member that gives no bytes.

## Fix

`GzipMembers` returns from that inner call at once, and loops in the outer one. Text files and Parquet pages use it.
Iceberg's library unzips a table's metadata itself, and writes it as one member.
