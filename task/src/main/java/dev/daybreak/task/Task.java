package dev.daybreak.task;

import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Split;
import java.util.List;

/**
 * Neighbouring splits of one stage, of which the first has the number {@code firstSplit}.
 *
 * @param digest of the decisions behind the stage, which tells it from one of an abandoned plan
 */
public record Task(
    String job, int stage, String digest, Program program, int firstSplit, List<Split> splits) {}
