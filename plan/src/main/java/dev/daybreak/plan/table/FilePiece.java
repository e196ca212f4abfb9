package dev.daybreak.plan.table;

/** The records of a file that begin in a range of its bytes. */
public record FilePiece(PinnedFile file, long offset, long length) {}
