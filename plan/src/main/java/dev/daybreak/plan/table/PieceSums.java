package dev.daybreak.plan.table;

/**
 * What the rows in some bytes of a CSV file add up to. Once every part of the file has been read,
 * these tell whether a row at its edge is the total of the others.
 *
 * @param packed in a form that only the file's reader knows
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing writes to it.
public record PieceSums(String url, long start, long end, long fileSize, byte[] packed) {}
