package dev.daybreak.coordinator.witness;

import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Position;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One object of the witness. Each is written once, on condition that its number is free, so they
 * form a single line that no deposed leader can add to.
 *
 * @param writer unique to one leader's term, or to one founding
 * @param epoch the writer's
 * @param marks by member
 * @param position how far the job log has been witnessed
 * @param checkpoint the number of the last testimony that holds the whole job log
 * @param changes a {@link Snapshot} of what has changed since the testimony before
 * @param incarnation null if a release up to 0.5.0 was the last to lead
 */
public record Testimony(
    long number,
    Generation generation,
    UUID writer,
    long epoch,
    Map<String, Mark> marks,
    Position position,
    long checkpoint,
    @Nullable Blob changes,
    @Nullable Incarnation incarnation) {}
