package dev.daybreak.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.daybreak.connect.plan.Messages;
import dev.daybreak.connect.plan.Trees;
import dev.daybreak.script.SessionChanges;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.TableNames;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.CreateDataFrameViewCommand;
import org.jspecify.annotations.Nullable;

/**
 * Defines and drops temporary views.
 *
 * <p>Invariant: a view of a DataFrame keeps the meaning that the views in it had when it was made.
 * The leader looks those up at each use. So a view that is replaced or dropped while such a one
 * reads it stays under a hidden name, and its readers are turned to that.
 */
record Views(Session.State state, String operation) {
  static final String HIDDEN = "_daybreak_";
  private static final Pattern PLAIN_VIEW =
      Pattern.compile(
          "(?is)\\s*CREATE\\s+(?:OR\\s+REPLACE\\s+)?(?:GLOBAL\\s+)?TEMP(?:ORARY)?\\s+VIEW\\s+\\S+\\s+AS\\b(.*?)[\\s;]*");

  /**
   * @param query null if it could not be defined again with the same meaning
   * @param keeps the folded names of the views whose meaning it keeps
   * @param follows those that a view written in SQL looks up at each use
   */
  record View(@Nullable String query, List<String> keeps, List<String> follows) {
    View(@Nullable String query, List<String> keeps) {
      this(query, keeps, List.of());
    }
  }

  /** Another schema, zone or mode would give a definition another meaning. */
  static void noteChanges(Session.State state, List<String> touched) {
    if (touched.stream()
        .anyMatch(
            part ->
                part.equals(SessionChanges.SCHEMA)
                    || part.equals(SessionChanges.ALL_SETTINGS)
                    || part.matches(".*spark\\.sql\\.(session\\.timeZone|ansi\\.enabled)"))) {
      state.views.replaceAll((_, view) -> new View(null, view.keeps, view.follows));
    }
  }

  static List<List<@Nullable String>> withoutHidden(List<List<@Nullable String>> listing) {
    return listing.stream()
        .filter(row -> row.size() < 2 || !String.valueOf(row.get(1)).startsWith(HIDDEN))
        .toList();
  }

  Statements.Order create(CreateDataFrameViewCommand command, String query) {
    String name =
        Names.fold(
            (command.getIsGlobal() ? "global_temp." : "")
                + String.join(".", Trees.partsOf(command.getName())));
    if (!command.getReplace() && state.views.containsKey(name)) {
      throw Failures.named(
          Failures.ANALYSIS,
          "TEMP_TABLE_OR_VIEW_ALREADY_EXISTS",
          "The view %s already exists.".formatted(name));
    }
    return changing(name, new View(query, viewsIn(query)), null);
  }

  Statements.Order around(@Nullable Statement statement, String sql) {
    return switch (statement) {
      case Statement.View view -> {
        Matcher plain = PLAIN_VIEW.matcher(sql);
        yield changing(
            Names.fold(view.name()),
            new View(plain.matches() ? plain.group(1) : null, List.of(), namesIn(view)),
            sql);
      }
      case Statement.DropView drop -> changing(Names.fold(drop.name()), null, sql);
      case CatalogStatement.Drop drop
          when drop.kind() == CatalogStatement.Kind.VIEW
              || drop.kind() == CatalogStatement.Kind.TABLE ->
          changing(Names.fold(drop.name().toString()), null, sql);
      case CatalogStatement.CreateView view
          when view.alters() && state.views.containsKey(Names.fold(view.name().toString())) ->
          changing(
              Names.fold(view.name().toString()),
              new View(view.sql(), List.of(), namesIn(view)),
              sql);
      case Statement.Tuning(var _, var action, var table)
          when action == Statement.Tuning.Action.CACHE
              || action == Statement.Tuning.Action.CACHE_LAZY
              || action == Statement.Tuning.Action.UNCACHE ->
          new Statements.Order(
              sql,
              Map.of(),
              next -> {
                if (table == null) {
                  next.cached.clear();
                  next.persisted.clear();
                } else if (action != Statement.Tuning.Action.UNCACHE) {
                  next.cached.add(Names.fold(table.last()));
                } else {
                  next.cached.remove(Names.fold(table.last()));
                }
              });
      case null, default -> Statements.Order.of(sql);
    };
  }

  /** With no view, the name is dropped. With no statement, one is written for the view. */
  private Statements.Order changing(String name, @Nullable View next, @Nullable String sql) {
    if (next != null) {
      requireNoHiddenReader(name, next);
    }
    Map<String, View> changed = new LinkedHashMap<>();
    Map<String, View> readers =
        new TreeMap<>(
            Maps.filterEntries(
                state.views,
                each -> !each.getKey().equals(name) && each.getValue().keeps.contains(name)));
    View own = next;
    if (state.views.get(name) instanceof View old
        && (!readers.isEmpty() || (next != null && next.keeps.contains(name)))) {
      // A retry must find the same name.
      String hidden =
          HIDDEN + UUID.nameUUIDFromBytes(operation.getBytes(UTF_8)).toString().replace("-", "");
      changed.put(hidden, new View(queryOf(name, old), viewsIn(queryOf(name, old))));
      readers.forEach((reader, view) -> changed.put(reader, turned(reader, view, name, hidden)));
      own = next != null && next.keeps.contains(name) ? turned(name, next, name, hidden) : next;
    }
    List<String> script = new ArrayList<>();
    changed.forEach((other, view) -> script.add(definition(other, view)));
    script.add(sql == null ? definition(name, requireNonNull(own)) : sql);
    View result = own;
    return new Statements.Order(
        String.join("\n;", script),
        Map.of(),
        later -> {
          later.views.putAll(changed);
          later.views.compute(name, (_, _) -> result);
        });
  }

  /** A DataFrame's view would change its meaning with a view in SQL that follows this one. */
  private void requireNoHiddenReader(String name, View next) {
    com.google.common.graph.Traverser<String> followers =
        com.google.common.graph.Traverser.forGraph(
            read -> Maps.filterValues(state.views, view -> view.follows.contains(read)).keySet());
    for (String follower : followers.breadthFirst(name)) {
      if (!follower.equals(name)
          && Stream.concat(state.views.values().stream(), Stream.of(next))
              .anyMatch(view -> view.keeps.contains(follower))) {
        throw Messages.unsupported(
            "Replacing %s while a DataFrame's view reads it through the SQL view %s (use a new name)"
                .formatted(name, follower));
      }
    }
  }

  private static List<String> namesIn(Statement view) {
    return TableNames.within(view, new SqlText("")).stream()
        .map(name -> Names.fold(name.toString()))
        .distinct()
        .toList();
  }

  private static View turned(String reader, View view, String name, String hidden) {
    return new View(
        "WITH %s AS (SELECT * FROM %s) SELECT * FROM (%s\n)"
            .formatted(Sql.word(name), hidden, queryOf(reader, view)),
        view.keeps.stream().map(each -> each.equals(name) ? hidden : each).toList());
  }

  private static String definition(String name, View view) {
    String bare = name.replaceFirst("^global_temp\\.", "");
    return "CREATE OR REPLACE %sTEMPORARY VIEW %s AS %s"
        .formatted(bare.equals(name) ? "" : "GLOBAL ", Sql.word(bare), queryOf(name, view));
  }

  private static String queryOf(String name, View view) {
    if (view.query == null) {
      throw Messages.unsupported(
          "After a change of the schema, the zone or ANSI mode, replacing or dropping a view that a DataFrame's view reads (%s)"
              .formatted(name));
    }
    return view.query;
  }

  private List<String> viewsIn(String query) {
    var text = new StatementText(query, 1, 1);
    return TableNames.within(text.parse(Language.SPARK, Map.of()), text.placed()).stream()
        .map(name -> Names.fold(name.toString()))
        .filter(state.views::containsKey)
        .distinct()
        .toList();
  }
}
