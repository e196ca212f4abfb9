package dev.daybreak.plan.table;

/** One version of one input file. */
public record PinnedFile(String url, long size, String etag) {}
