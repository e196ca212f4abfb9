package dev.daybreak.engine.column;

/**
 * At least one string, none of them null; they need not be distinct. Unlike a batch, a dictionary
 * never changes, so what is worked out from one can be kept for as long as the same object comes.
 */
public record Dictionary(StringColumn values, int size) {}
