package dev.daybreak.storage.iceberg.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * A file that lists where a job which found no table has sent its commit. Its first line is a key,
 * and each other is a table's UUID, or the id of one try to create a table at a path.
 *
 * <p>Invariant: the file is begun before the decision to commit, which holds its key, and is then
 * changed only on condition of its ETag. A commit is listed before it is sent. So a file with that
 * key lists every commit that may have landed, and deleting files can only take a proof away.
 */
record SentCommits(JobTrace job) {
  /** Follows the job's id. */
  static final String NAME = "commits.sent";

  /** Gives the key of a new, empty list. */
  String begin() {
    String key = UUID.randomUUID().toString();
    job.io().files().put(url(), key.getBytes(UTF_8), Condition.ALWAYS);
    return key;
  }

  void add(String target) {
    change(lines -> !lines.contains(target) && lines.add(target));
  }

  /** For a try that was declined. */
  void remove(String target) {
    try {
      change(lines -> lines.remove(target));
    } catch (StoreException | JobException _) {
      // A line too many can only leave a doubt.
    }
  }

  /** Whether a list of such a key is still there, and all that it has passes the test. */
  boolean hasOnly(Predicate<String> key, Predicate<String> harmless) {
    return job.io()
        .files()
        .get(url())
        .map(SentCommits::linesOf)
        .filter(
            lines ->
                lines.stream().limit(1).anyMatch(key) && lines.stream().skip(1).allMatch(harmless))
        .isPresent();
  }

  boolean hasAny(Predicate<String> test) {
    return job.io().files().get(url()).stream()
        .flatMap(file -> linesOf(file).stream().skip(1))
        .anyMatch(test);
  }

  String url() {
    return job.io().urlOf(NextVersion.manifestPrefix(job.root(), job.job()) + NAME);
  }

  /** Takes an edit that says whether it has changed the lines. */
  private void change(Predicate<List<String>> edit) {
    if (job.io().files().get(url()).orElse(null) instanceof ObjectContent file) {
      List<String> lines = new ArrayList<>(linesOf(file));
      if (edit.test(lines)) {
        byte[] text = String.join("\n", lines).getBytes(UTF_8);
        job.io().files().put(url(), text, new Condition.IfMatch(file.etag()));
      }
    }
  }

  private static List<String> linesOf(ObjectContent file) {
    return new String(file.bytes(), UTF_8).lines().toList();
  }
}
