package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.Submission;
import dev.daybreak.sql.Environment;
import java.util.Map;
import java.util.TreeMap;

/** A job's id, which is logged, is the seed of its random values unless it has named another. */
public final class Seeds {
  private Seeds() {}

  /** The submission as it is planned. Its team is its user. */
  public static Submission seeded(Submission job, String id) {
    Map<String, String> parameters = new TreeMap<>(job.parameters());
    parameters.putIfAbsent(Environment.SEED, id);
    parameters.put(Environment.USER, requireNonNullElse(job.team(), Environment.DEFAULT_USER));
    return job.withSql(job.sql(), parameters);
  }

  /** Its other parameters, sorted. They are the same if it is submitted again. */
  public static Map<String, String> parametersOf(Submission job) {
    Map<String, String> parameters = new TreeMap<>(job.parameters());
    parameters.remove(Environment.SEED);
    parameters.remove(Environment.USER);
    return parameters;
  }
}
