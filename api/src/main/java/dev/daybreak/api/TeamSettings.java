package dev.daybreak.api;

/** A team's weight in the sharing of the pool, which is 1 until it is set. */
public record TeamSettings(double weight) {}
