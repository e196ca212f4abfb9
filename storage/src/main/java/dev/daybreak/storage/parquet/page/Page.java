package dev.daybreak.storage.parquet.page;

/**
 * A data page, decompressed, with its values either PLAIN or as dictionary codes.
 *
 * @param repetitions the repetition levels, held as the next are
 * @param levels the definition levels as RLE and bit-packed runs; empty for a required column
 */
record Page(int rows, Bytes repetitions, Bytes levels, Bytes values, boolean coded) {}
