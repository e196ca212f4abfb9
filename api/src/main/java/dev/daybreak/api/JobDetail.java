package dev.daybreak.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that is known of a job, running or finished.
 *
 * @param after the jobs that it comes after, as far as the history has them
 * @param findings sentences that say what took most of its time
 * @param statements empty unless it is a script
 * @param script the id of the script whose statement it is, if any
 * @param runs this run, and then the last successes of the same job before it, newest first
 * @param tablesUsed the names of the tables and views that it has looked up, also through views
 */
public record JobDetail(
    JobStatus status,
    Submission submission,
    JobProfile profile,
    List<JobStatus> after,
    Time time,
    List<String> findings,
    List<StatementStatus> statements,
    @Nullable String script,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Run> runs,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> tablesUsed) {

  public JobDetail withAfter(List<JobStatus> jobs) {
    return new JobDetail(
        status, submission, profile, jobs, time, findings, statements, script, runs, tablesUsed);
  }

  public JobDetail withStatements(List<StatementStatus> all) {
    return new JobDetail(
        status, submission, profile, after, time, findings, all, script, runs, tablesUsed);
  }

  /**
   * What one run of a job has taken.
   *
   * @param tookS without the wait for the jobs that it comes after
   * @param inputBytes of the files and row groups that its filters leave; null if that is not known
   */
  public record Run(
      String id, Instant submittedAt, double tookS, double slotS, @Nullable Long inputBytes) {}

  /**
   * Where the time from its submission to its end, or to now, has gone.
   *
   * @param upstreamS waiting for the jobs that it comes after
   * @param queuedS being planned, and waiting for its team's turn or for workers
   * @param slotWaitS once it was planned, with no task running for lack of slots
   * @param runningS the rest, from its first task on
   */
  public record Time(
      double upstreamS,
      double queuedS,
      @JsonSetter(nulls = Nulls.AS_EMPTY) double slotWaitS,
      double runningS) {}
}
