package dev.daybreak.gateway;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What dbt needs beyond the protocol. It marks each statement with its model, in a comment before
 * or after it.
 */
final class Dbt {
  /** What may stand between two words: spaces and comments. */
  private static final String GAP = "(?:\\s++|--[^\\n]*+|/\\*.*?\\*/)*+";

  /** A block comment, or text in which none can begin. */
  private static final Pattern COMMENT_OR_QUOTED =
      Pattern.compile(
          String.join(
              "|",
              "(?is)(/\\*.*?(?:\\*/|\\z))",
              "--[^\\n]*+",
              "`[^`]*+`?",
              "\\br'[^']*+'?",
              "\\br\"[^\"]*+\"?",
              "'(?:[^'\\\\]++|\\\\.)*+'?",
              "\"(?:[^\"\\\\]++|\\\\.)*+\"?"));

  private static final Pattern NODE = Pattern.compile("\"node_id\": *\"([^\"*]{1,400})\"");
  private static final Pattern STAGING_VIEW =
      Pattern.compile(
          String.join(
              GAP,
              "(?is)",
              "create",
              "or",
              "replace",
              "()view\\b",
              "`?\\w+__dbt_tmp\\b`?+",
              "(?!\\.)"));
  private static final Duration FIRST_HOLD = Duration.ofSeconds(4);
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(20);

  private Dbt() {}

  /**
   * dbt sleeps for seconds between polls, so a poll waits for the statement's end. But dbt looks at
   * its {@code query_timeout} only between polls, so later ones wait for a quarter of the
   * statement's age.
   */
  static Duration holdOfPoll(Duration age) {
    return age.compareTo(FIRST_HOLD) < 0
        ? FIRST_HOLD.minus(age)
        : Collections.min(List.of(age.dividedBy(4), LONGEST_HOLD));
  }

  /** Its method {@code http} always posts to such a path. A project can replace its comments. */
  static boolean postsTo(String path) {
    return path.startsWith("/sql/protocolv1/o/");
  }

  /** The model, test or seed that a statement is for. */
  static Optional<String> nodeOf(String sql) {
    return COMMENT_OR_QUOTED
        .matcher(sql)
        .results()
        .filter(found -> found.start(1) >= 0)
        .flatMap(comment -> NODE.matcher(comment.group()).results())
        .findFirst()
        .map(node -> node.group(1));
  }

  /**
   * The same, given the last that the connection has named. A seed's inserts alone have no comment.
   */
  static @Nullable String nodeOf(String sql, @Nullable String last) {
    boolean ofSeed =
        last != null && last.startsWith("seed.") && sql.stripLeading().startsWith("insert into ");
    return ofSeed ? last : nodeOf(sql).orElse(null);
  }

  /** How a statement stands to the one before it. */
  enum Sending {
    NEW,
    RETRY,
    NEW_OR_RETRY
  }

  /**
   * After a call that got no answer, dbt sends its statement again, and leaves the first open. Two
   * equal hooks send the same calls, so all depends on whether it has heard how the first ended.
   */
  static Sending sendingOf(String sql, Heard heard, Operation last) {
    if (!sql.equals(last.sql) || last.node == null || last.wasFetched()) {
      return Sending.NEW;
    }
    if (!last.endWasTold()) {
      return Sending.RETRY;
    }
    if (!last.mayHaveActed()) {
      return Sending.NEW;
    }
    return switch (heard) {
      case EVERYTHING -> Sending.NEW;
      case RUNNING -> Sending.RETRY;
      // A statement of unknown outcome fails again, which is right either way.
      case UNKNOWN -> last.failure() == null ? Sending.NEW_OR_RETRY : Sending.RETRY;
    };
  }

  /**
   * A snapshot stages its rows in a stored view of {@code default}, which teams would share. It is
   * used and dropped on the same connection, so a temporary view does the same.
   */
  static String withOwnStagingView(String sql) {
    Matcher view = STAGING_VIEW.matcher(sql);
    return view.lookingAt()
        ? sql.substring(0, view.start(1)) + "temporary " + sql.substring(view.start(1))
        : sql;
  }
}
