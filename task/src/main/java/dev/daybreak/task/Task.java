package dev.daybreak.task;

import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Split;
import java.util.List;

/** Neighbouring splits of one stage, of which the first has the number {@code firstSplit}. */
public record Task(String job, int stage, Program program, int firstSplit, List<Split> splits) {}
