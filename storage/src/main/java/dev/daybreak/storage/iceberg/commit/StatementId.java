package dev.daybreak.storage.iceberg.commit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Which effect of which script a job is for. Each try of it has another job. */
public record StatementId(String script, int statement, int insert) {
  private static final Pattern JOB =
      Pattern.compile("([^-]+)-(\\d{1,9})(?:_[^-_]+)*?(?:_insert(\\d{1,9}))?");

  public static Optional<StatementId> of(String job) {
    return Optional.of(JOB.matcher(job))
        .filter(Matcher::matches)
        .map(
            id ->
                new StatementId(
                    requireNonNull(id.group(1)),
                    Integer.parseInt(requireNonNull(id.group(2))),
                    Integer.parseInt(requireNonNullElse(id.group(3), "1"))));
  }

  /** Whether this is the other's effect, or one that its script has only after that. */
  public boolean implies(StatementId other) {
    return script.equals(other.script)
        && (statement == other.statement ? insert >= other.insert : statement > other.statement);
  }
}
