package dev.daybreak.gateway;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What dbt needs beyond the protocol. It marks each statement with its model, in a leading comment.
 */
final class Dbt {
  private static final String COMMENT = "\\s*+/\\*[^*]*+\\*/";
  private static final Pattern NODE =
      Pattern.compile("\\s*+/\\*[^*]{0,2000}?\"node_id\": *\"([^\"*]{1,400})\"");
  private static final Pattern STAGING_VIEW =
      Pattern.compile(
          "(?i)" + COMMENT + "\\s*+create or replace ()view `?\\w+__dbt_tmp`?\\s+as\\b");

  private Dbt() {}

  /** The model, test or seed that a statement is for. */
  static Optional<String> nodeOf(String sql) {
    Matcher node = NODE.matcher(sql);
    return node.lookingAt() ? Optional.ofNullable(node.group(1)) : Optional.empty();
  }

  /**
   * The same, given the last that the connection has named. A seed's inserts alone have no comment.
   */
  static @Nullable String nodeOf(String sql, @Nullable String last) {
    boolean ofSeed =
        last != null && last.startsWith("seed.") && sql.stripLeading().startsWith("insert into ");
    return ofSeed ? last : nodeOf(sql).orElse(null);
  }

  /**
   * After a poll that got no answer, dbt sends its statement again, and leaves the first open. A
   * client that has surely heard how the first ended means the second, as does one that has seen it
   * fail.
   *
   * @throws JobException for a seed's batch that may be either, since a seed can be loaded again
   */
  static boolean repeats(String sql, Operation last, boolean repliesMayBeLost) {
    if (!sql.equals(last.sql) || last.node == null || last.wasFetched()) {
      return false;
    }
    if (!last.endWasTold()) {
      return true;
    }
    boolean inDoubt = repliesMayBeLost && last.mayHaveActed();
    if (inDoubt && nodeOf(sql).isEmpty()) {
      throw new JobException(
          ErrorCode.OUTCOME_UNKNOWN,
          "This batch of the seed equals the one before, and over HTTP that cannot be told from a retry. Run the seed again. If it has two equal batches, use the binary port.");
    }
    return inDoubt;
  }

  /**
   * A snapshot stages its rows in a stored view of {@code default}, which teams would share. It is
   * used and dropped on the same connection, so a temporary view does the same.
   */
  static String withOwnStagingView(String sql) {
    Matcher view = STAGING_VIEW.matcher(sql);
    return view.lookingAt() && nodeOf(sql).isPresent()
        ? sql.substring(0, view.start(1)) + "temporary " + sql.substring(view.start(1))
        : sql;
  }
}
