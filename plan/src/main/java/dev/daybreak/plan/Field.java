package dev.daybreak.plan;

/** A named column of a table or an output. */
public record Field(String name, Type type) {}
