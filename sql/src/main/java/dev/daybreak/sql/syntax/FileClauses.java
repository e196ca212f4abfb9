package dev.daybreak.sql.syntax;

import dev.daybreak.plan.NameCase;
import dev.daybreak.sql.grammar.SqlParser.TableOptionContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads the clauses that name files: USING or STORED AS, OPTIONS, and LOCATION. */
record FileClauses(Terminals terminals, QueryReader queries) {
  /** A schema of no columns leaves them to be found. */
  Source.Files files(Position at, List<TableOptionContext> clauses, TypeName.StructOf schema) {
    var values = new TableOptions(terminals, queries, List.of());
    String format = "";
    List<String> paths = new ArrayList<>();
    Map<String, String> options = new LinkedHashMap<>();
    for (TableOptionContext clause : clauses) {
      if (clause.USING() != null) {
        format = Names.fold(terminals.path(clause.path()).last());
      } else if (clause.OPTIONS() != null) {
        for (var property : clause.properties().property()) {
          if (NameCase.same(values.key(property), "path")) {
            paths.add(values.value(property));
          } else {
            options.put(values.key(property), values.value(property));
          }
        }
      }
    }
    if (paths.size() != 1) {
      throw terminals.text().malformed(at, "This needs one path.");
    }
    return new Source.Files(
        at, format, paths, options, schema.names().isEmpty() ? null : schema, List.of());
  }
}
