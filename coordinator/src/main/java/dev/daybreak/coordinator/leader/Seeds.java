package dev.daybreak.coordinator.leader;

import dev.daybreak.api.Submission;
import dev.daybreak.sql.Environment;
import java.util.Map;
import java.util.TreeMap;

/** A job's id, which is logged, is the seed of its random values unless it has named another. */
public final class Seeds {
  private Seeds() {}

  /** The submission as it is planned. */
  public static Submission seeded(Submission job, String id) {
    Map<String, String> parameters = new TreeMap<>(job.parameters());
    parameters.putIfAbsent(Environment.SEED, id);
    return job.withSql(job.sql(), parameters);
  }

  /** Its other parameters, sorted. They are the same if it is submitted again. */
  public static Map<String, String> parametersOf(Submission job) {
    Map<String, String> parameters = new TreeMap<>(job.parameters());
    parameters.remove(Environment.SEED);
    return parameters;
  }
}
