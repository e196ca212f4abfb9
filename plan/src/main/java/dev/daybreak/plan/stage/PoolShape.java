package dev.daybreak.plan.stage;

/**
 * What the stager knows of the pool. It changes how work is cut, and never an answer.
 *
 * @param slots in the whole pool
 * @param slotMemoryBytes a worker's memory pool divided by its slots; the least, if workers differ
 */
public record PoolShape(int workers, int slots, long slotMemoryBytes) {}
