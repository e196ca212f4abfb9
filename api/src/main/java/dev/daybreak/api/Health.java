package dev.daybreak.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's view of itself.
 *
 * @param voter whether it has caught up and counts towards the majority
 * @param leader the leader's URL, if one is known
 * @param coordinators the URLs of all
 * @param workers how many have a link to it
 * @param folder while it doubts that the pool's state is current, whether its own log is {@code
 *     later} or {@code behind}
 */
public record Health(
    String name,
    String version,
    boolean voter,
    boolean leading,
    @Nullable String leader,
    List<String> coordinators,
    int workers,
    @Nullable String folder) {}
