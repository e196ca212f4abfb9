package dev.daybreak.storage.output;

/** Consecutive rows of an output, encoded, and what the footer needs to know of them. */
@SuppressWarnings("ArrayRecordComponent")
public record Chunk(byte[] bytes, byte[] metadata) {}
