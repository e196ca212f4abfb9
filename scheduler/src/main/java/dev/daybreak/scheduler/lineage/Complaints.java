package dev.daybreak.scheduler.lineage;

import dev.daybreak.protocol.Range;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The unanswered complaints about one stage. */
final class Complaints {
  /**
   * A task's report that it lacks these ranges of a stage.
   *
   * @param version the stage's when it came
   * @param ping the last one sent when it came; an answer to a later one shows that a holder lives
   * @param pingRead the last one that its worker had answered
   */
  record Complaint(
      Attempt attempt,
      List<Range> ranges,
      List<String> unreachable,
      int version,
      long ping,
      long pingRead) {}

  /**
   * The naming of holders to a task.
   *
   * @param version the stage's
   * @param ping the last one sent before; an answer to a later one shows that the worker has read
   *     it
   */
  record Answer(int version, long ping) {}

  final Map<Attempt, Complaint> open = new LinkedHashMap<>();

  int versionRead = -1;
  long readAt;
}
