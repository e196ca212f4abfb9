package dev.daybreak.protocol;

/**
 * A worker, and where other workers fetch from it.
 *
 * @param name unique in the cluster, and kept across restarts
 */
public record Peer(String name, String host, int port) {}
