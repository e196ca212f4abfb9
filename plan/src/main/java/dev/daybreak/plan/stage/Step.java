package dev.daybreak.plan.stage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One adaptive decision. If it has stages it must be logged before they run; if not, it changes
 * nothing and can be dropped.
 *
 * @param remainder null after the last step, whose only stage has a {@link Sink.Upload}
 */
public record Step(List<Stage> stages, @Nullable Remainder remainder) {}
