package dev.daybreak.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement of a script.
 *
 * @param number from 1
 * @param line where it starts in the script
 * @param sql its start, if it is long
 * @param state null if the script has not come to it
 * @param changed whether it has changed a table or the catalog. A CASCADE counts once it has begun
 * @param jobs those that it has run as, of which there are several if it was run again or inserts
 *     into several tables
 */
public record StatementStatus(
    int number,
    int line,
    String sql,
    @Nullable JobState state,
    boolean changed,
    @Nullable Instant startedAt,
    @Nullable Instant finishedAt,
    List<JobStatus> jobs) {}
