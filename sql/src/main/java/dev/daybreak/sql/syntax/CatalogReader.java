package dev.daybreak.sql.syntax;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.sql.grammar.SqlParser;
import dev.daybreak.sql.grammar.SqlParser.AddPartitionsContext;
import dev.daybreak.sql.grammar.SqlParser.AlterContext;
import dev.daybreak.sql.grammar.SqlParser.CommentOnContext;
import dev.daybreak.sql.grammar.SqlParser.CreateFunctionContext;
import dev.daybreak.sql.grammar.SqlParser.CreateSchemaContext;
import dev.daybreak.sql.grammar.SqlParser.CreateTableContext;
import dev.daybreak.sql.grammar.SqlParser.CreateViewContext;
import dev.daybreak.sql.grammar.SqlParser.DescribeContext;
import dev.daybreak.sql.grammar.SqlParser.DropContext;
import dev.daybreak.sql.grammar.SqlParser.IfNotExistsContext;
import dev.daybreak.sql.grammar.SqlParser.NewQueryContext;
import dev.daybreak.sql.grammar.SqlParser.ProcedureContext;
import dev.daybreak.sql.grammar.SqlParser.RecoverPartitionsContext;
import dev.daybreak.sql.grammar.SqlParser.RenameToContext;
import dev.daybreak.sql.grammar.SqlParser.ShowContext;
import dev.daybreak.sql.grammar.SqlParser.TableOptionContext;
import dev.daybreak.sql.syntax.CatalogStatement.ColumnDefinition;
import dev.daybreak.sql.syntax.CatalogStatement.Edit;
import dev.daybreak.sql.syntax.CatalogStatement.IfTaken;
import dev.daybreak.sql.syntax.CatalogStatement.Kind;
import dev.daybreak.sql.syntax.CatalogStatement.Shown;
import dev.daybreak.sql.syntax.Expression.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Reads the grammar's statements that change or show what a catalog holds. */
record CatalogReader(Terminals terminals, QueryReader queries) {
  Statement createTable(CreateTableContext rule) {
    Position at = Position.of(rule);
    var clauses = new FileClauses(terminals, queries);
    if (clauses.areExternal(rule)) {
      Token first = rule.OPEN() == null ? rule.tableOption(0).getStart() : rule.OPEN().getSymbol();
      var table =
          clauses.external(
              rule,
              ifTaken(at, rule.REPLACE(), rule.ifNotExists()),
              stored(first, rule.query() == null ? rule : rule.tableOption().getLast()));
      if (rule.query() == null) {
        return table;
      }
      if (!table.columns().isEmpty()) {
        throw terminals
            .text()
            .malformed(
                at,
                "The query gives this table its columns. List none, and no types in PARTITIONED BY.");
      }
      Source.Files files = requireNonNull(table.external());
      return new Statement.Export(
          at,
          files.paths().getFirst(),
          files.format(),
          files.options(),
          files.partitionBy(),
          queries.query(rule.query()),
          table);
    }
    TableOptions options = options(rule.tableOption());
    if (rule.TEMP() != null || rule.TEMPORARY() != null) {
      throw terminals.text().unsupported(at, "A temporary table (write CREATE TEMPORARY VIEW)");
    }
    if (options.location != null
        && !"iceberg".equals(options.format)
        && (rule.EXTERNAL() != null || options.format != null)) {
      throw terminals
          .text()
          .unsupported(
              at,
              "A table over files that is LIKE another, or names no format (list its columns, and write USING parquet or STORED AS TEXTFILE),");
    }
    if (options.location != null && rule.EXTERNAL() != null) {
      options.properties.put(CatalogStatement.CreateTable.EXTERNAL, "true");
    }
    for (String key : List.of("location", "provider")) {
      if (options.properties.containsKey(key)) {
        throw terminals
            .text()
            .unsupported(at, "The property %s (write LOCATION or USING)".formatted(key));
      }
    }
    List<ColumnDefinition> columns = new ArrayList<>();
    if (rule.columnDefinitions() != null) {
      for (var column : rule.columnDefinitions().columnDefinition()) {
        if (column.columnOption().stream()
            .anyMatch(each -> each.FIRST() != null || each.AFTER() != null)) {
          throw terminals
              .text()
              .malformed(Position.of(column), "FIRST and AFTER go with ALTER TABLE.");
        }
        columns.add(options.column(column));
      }
    }
    columns.addAll(options.columns);
    if (Stream.of(!columns.isEmpty(), rule.LIKE() != null, rule.query() != null)
            .filter(given -> given)
            .count()
        != 1) {
      throw terminals
          .text()
          .malformed(at, "A table needs one of a list of columns, LIKE, and AS with a query.");
    }
    CatalogStatement.IfTaken ifTaken = ifTaken(at, rule.REPLACE(), rule.ifNotExists());
    if (rule.query() != null
        && ifTaken == CatalogStatement.IfTaken.FAIL
        && options.options.remove(CatalogStatement.CreateTable.APPEND, "true")) {
      options.properties.remove(CatalogStatement.CreateTable.APPEND);
      ifTaken = CatalogStatement.IfTaken.APPEND;
    }
    return new CatalogStatement.CreateTable(
        at,
        queries.target(rule.target()),
        ifTaken,
        columns,
        rule.LIKE() == null ? null : terminals.path(rule.path()),
        options.partitioning,
        options.properties,
        options.location,
        rule.query() == null ? null : queries.query(rule.query()),
        new CatalogStatement.Format(options.format, options.options, options.buckets),
        rule.CREATE() == null);
  }

  /** A temporary view that is USING a format. */
  Statement viewOfFiles(CreateViewContext rule, String name) {
    Position at = Position.of(rule);
    if (rule.tableOption().stream()
            .anyMatch(clause -> clause.USING() == null && clause.OPTIONS() == null)
        || rule.viewColumn().stream().anyMatch(column -> column.type() == null)) {
      throw terminals
          .text()
          .malformed(at, "A view of files takes columns with their types, USING and OPTIONS.");
    }
    var types = new TypeReader(terminals);
    var schema =
        new TypeName.StructOf(
            rule.viewColumn().stream().map(column -> terminals.name(column.name()).last()).toList(),
            rule.viewColumn().stream().map(column -> types.type(column.type())).toList());
    return new Statement.View(
        at,
        name,
        rule.REPLACE() != null,
        List.of(),
        QueryReader.allOf(
            new FileClauses(terminals, queries).files(at, rule.tableOption(), schema, List.of())));
  }

  Statement createView(CreateViewContext rule) {
    Position at = Position.of(rule);
    TableOptions options = options(rule.tableOption());
    requireOnlyProperties(rule.tableOption().stream());
    return new CatalogStatement.CreateView(
        at,
        queries.target(rule.target()),
        ifTaken(at, rule.REPLACE(), rule.ifNotExists()),
        false,
        rule.viewColumn().stream()
            .map(
                column ->
                    new CatalogStatement.ViewColumn(
                        terminals.name(column.name()), options.comment(column.comment())))
            .toList(),
        options.properties,
        queries.query(rule.query()),
        stored(rule.query().getStart(), rule),
        null);
  }

  Statement createFunction(CreateFunctionContext rule, Statement.Temporary definition) {
    Position at = Position.of(rule);
    return new CatalogStatement.CreateFunction(
        at,
        terminals.path(rule.path()),
        ifTaken(at, rule.REPLACE(), rule.ifNotExists()),
        definition,
        stored(rule.OPEN(0).getSymbol(), rule));
  }

  /** The rest of a statement, as it is kept for other jobs. */
  private String stored(Token first, ParserRuleContext rule) {
    if (!Trees.findAllTokenNodes(rule, SqlParser.PARAMETER).isEmpty()) {
      throw terminals.text().unsupported(Position.of(rule), "A parameter in a stored definition");
    }
    return terminals
        .text()
        .sql()
        .substring(first.getStartIndex(), rule.getStop().getStopIndex() + 1);
  }

  Statement createSchema(CreateSchemaContext rule) {
    Position at = Position.of(rule);
    TableOptions options = options(rule.tableOption());
    if (options.location != null) {
      options.properties.put("location", options.location);
    }
    requireOnlyProperties(rule.tableOption().stream().filter(each -> each.LOCATION() == null));
    return new CatalogStatement.CreateSchema(
        at,
        queries.target(rule.target()),
        ifTaken(at, null, rule.ifNotExists()),
        options.properties);
  }

  IfTaken ifTaken(Position at, @Nullable TerminalNode replace, @Nullable IfNotExistsContext keep) {
    if (replace != null && keep != null) {
      throw terminals.text().malformed(at, "Write OR REPLACE or IF NOT EXISTS, not both.");
    }
    return replace != null ? IfTaken.REPLACE : keep != null ? IfTaken.KEEP : IfTaken.FAIL;
  }

  Statement drop(DropContext rule) {
    return new CatalogStatement.Drop(
        Position.of(rule),
        kindOf(rule),
        queries.target(rule.target()),
        rule.EXISTS() != null,
        rule.CASCADE() != null,
        rule.PURGE() != null);
  }

  private static Kind kindOf(ParserRuleContext rule) {
    if (rule.getChild(SqlParser.SchemaContext.class, 0) != null) {
      return Kind.SCHEMA;
    }
    if (rule.getToken(SqlParser.FUNCTION, 0) != null) {
      return Kind.FUNCTION;
    }
    return rule.getToken(SqlParser.VIEW, 0) != null ? Kind.VIEW : Kind.TABLE;
  }

  Statement alter(AlterContext rule) {
    Position at = Position.of(rule);
    Name name = queries.target(rule.target());
    Kind kind = kindOf(rule);
    if (rule.partition() != null) {
      throw terminals.text().unsupported(at, "A change of one partition");
    }
    return switch (rule.alteration()) {
      case RenameToContext rename when rename.path() != null && kind != Kind.SCHEMA ->
          new CatalogStatement.Rename(at, kind, name, terminals.path(rename.path()));
      case NewQueryContext view when kind == Kind.VIEW ->
          new CatalogStatement.CreateView(
              at,
              name,
              IfTaken.REPLACE,
              true,
              List.of(),
              Map.of(),
              queries.query(view.query()),
              stored(view.query().getStart(), view),
              null);

      case AddPartitionsContext add -> new Statement.Repair(at, name, placed(add));
      case RecoverPartitionsContext _ -> new Statement.Repair(at, name, List.of());
      default ->
          new CatalogStatement.Alter(
              at, kind, name, AlterationReader.edits(rule.alteration(), terminals, queries));
    };
  }

  private List<Statement.Repair.Placed> placed(AddPartitionsContext add) {
    var partitions = new RowChangeReader(terminals, queries);
    return IntStream.range(2, add.getChildCount())
        .filter(i -> add.getChild(i) instanceof SqlParser.StringContext)
        .mapToObj(
            i ->
                new Statement.Repair.Placed(
                    partitions.wholePartition((SqlParser.PartitionContext) add.getChild(i - 2)),
                    terminals.string((SqlParser.StringContext) add.getChild(i)).value()))
        .toList();
  }

  Statement comment(CommentOnContext rule) {
    Position at = Position.of(rule);
    Name name = queries.target(rule.target());
    String text = rule.string() == null ? null : terminals.string(rule.string()).value();
    TableEdit edit =
        text == null
            ? new TableEdit.UnsetProperties(List.of(TableOptions.COMMENT))
            : new TableEdit.SetProperties(Map.of(TableOptions.COMMENT, text));
    if (rule.COLUMN() != null) {
      if (name.isSimple()) {
        throw terminals.text().malformed(name.at(), "Write TABLE.COLUMN here.");
      }
      edit = new TableEdit.CommentColumn(List.of(name.last()), text);
      name = new Name(name.at(), name.parts().subList(0, name.parts().size() - 1));
    }
    return new CatalogStatement.Alter(at, kindOf(rule), name, List.of(new Edit.Plain(edit)));
  }

  Statement show(ShowContext rule) {
    Shown what =
        switch (rule.what.getType()) {
          case SqlParser.CATALOGS -> Shown.CATALOGS;
          case SqlParser.CURRENT -> Shown.CURRENT_SCHEMA;
          case SqlParser.TABLES -> Shown.TABLES;
          case SqlParser.EXTENDED -> Shown.TABLES_EXTENDED;
          case SqlParser.VIEWS -> Shown.VIEWS;
          case SqlParser.FUNCTIONS -> Shown.FUNCTIONS;
          case SqlParser.COLUMNS -> Shown.COLUMNS;
          case SqlParser.TBLPROPERTIES -> Shown.PROPERTIES;
          case SqlParser.PARTITIONS -> Shown.PARTITIONS;
          case SqlParser.CREATE -> Shown.CREATE_TABLE;
          default -> Shown.SCHEMAS;
        };
    if (what == Shown.FUNCTIONS
        && (rule.WORD() == null || !Ascii.equalsIgnoreCase(rule.WORD().getText(), "USER"))) {
      throw terminals
          .text()
          .unsupported(
              Position.of(rule), "A list of the built-in functions (write SHOW USER FUNCTIONS)");
    }
    // SHOW COLUMNS names the table first, and then its schema.
    List<String> parts =
        rule.target().reversed().stream()
            .flatMap(target -> queries.target(target).parts().stream())
            .toList();
    String pattern = rule.string() == null ? null : terminals.string(rule.string()).value();
    return new CatalogStatement.Show(
        Position.of(rule),
        what,
        parts.isEmpty() ? null : new Name(Position.of(rule.target(0)), parts),
        rule.property() == null ? pattern : options(List.of()).key(rule.property()));
  }

  Statement describe(DescribeContext rule) {
    Position at = Position.of(rule);
    if (rule.path() != null
        && rule.TABLE() == null
        && rule.target().getText().matches("(?i)history|detail")) {
      throw terminals
          .text()
          .unsupported(
              at,
              "Delta's DESCRIBE HISTORY or DETAIL (an Iceberg table has TABLE.history and TABLE.snapshots)");
    }
    return rule.query() != null
        ? new CatalogStatement.DescribeQuery(at, queries.query(rule.query()))
        : new CatalogStatement.Describe(
            at,
            kindOf(rule),
            queries.target(rule.target()),
            rule.EXTENDED() != null || rule.FORMATTED() != null,
            rule.path() == null ? null : terminals.path(rule.path()));
  }

  Statement call(ProcedureContext rule) {
    return new CatalogStatement.Call(
        Position.of(rule),
        terminals.path(rule.path()),
        queries.exprs.calls.arguments(rule.arguments(), false));
  }

  private void requireOnlyProperties(Stream<TableOptionContext> clauses) {
    clauses
        .filter(clause -> clause.comment() == null && clause.properties() == null)
        .findFirst()
        .ifPresent(
            clause -> {
              throw terminals
                  .text()
                  .malformed(Position.of(clause), "Only a table has this clause.");
            });
  }

  private TableOptions options(List<TableOptionContext> rules) {
    return new TableOptions(terminals, queries, rules);
  }
}
