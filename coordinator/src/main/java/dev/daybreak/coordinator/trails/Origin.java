package dev.daybreak.coordinator.trails;

import java.util.List;

/**
 * What a pool is called outside its state, which neither a move nor new credentials may change.
 *
 * @param pool the name of its folder among trails, which no other pool has
 * @param states each URL that its state has had. Tables know its keys by the first
 */
public record Origin(String pool, List<String> states) {}
