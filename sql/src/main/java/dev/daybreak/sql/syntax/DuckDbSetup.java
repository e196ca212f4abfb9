package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;

/** What may set up a query in DuckDB's dialect. */
public final class DuckDbSetup {
  /** The settings that can change no answer. */
  private static final Pattern ONLY_TUNE =
      Pattern.compile(
          "(?i)threads|worker_threads|memory_limit|max_memory|temp_directory|max_temp_directory_size"
              + "|preserve_insertion_order|enable_progress_bar|enable_object_cache");

  private DuckDbSetup() {}

  /** Returns the setting's name, unless it may change an answer. */
  public static String harmless(String name) {
    if (!ONLY_TUNE.matcher(name).matches()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "The setting %s may change an answer, and is not supported.".formatted(name)
              + (name.startsWith("spark.") ? " " + SparkHint.TEXT : ""));
    }
    return name;
  }

  /** Whether a text has several statements, of which the first may set up a later one. */
  static boolean begins(SqlText text) {
    List<List<Token>> statements = Lexer.statements(text, Language.DUCKDB);
    return statements.size() > 1
        && statements.getFirst().getFirst().getText().matches("(?i)set|use|create");
  }

  /**
   * DuckDB looks up a view's tables at each use, so an earlier view would read a later one that
   * takes its table's name. A job with an output binds each view once, and refuses that.
   */
  static void requireViewsWithNewNames(List<Statement.Temporary> definitions, SqlText text) {
    Set<String> taken = new HashSet<>();
    for (Statement.Temporary definition : definitions) {
      if (!(definition instanceof Statement.View)) {
        throw Script.needsScript(text, definition, "A variable or a function");
      }
      TableNames.within(definition, text)
          .forEach(name -> taken.add(NameCase.fold(name.toString())));
      if (!taken.add(NameCase.fold(definition.name()))) {
        throw text.unsupported(definition, "A view whose name a view already has or reads");
      }
    }
  }
}
