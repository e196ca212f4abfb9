package dev.daybreak.sql.syntax;

import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.plan.table.TableEdit.IfTagged;
import dev.daybreak.sql.grammar.SqlParser.AddColumnsContext;
import dev.daybreak.sql.grammar.SqlParser.AlterationContext;
import dev.daybreak.sql.grammar.SqlParser.ChangeColumnContext;
import dev.daybreak.sql.grammar.SqlParser.ColumnDefinitionContext;
import dev.daybreak.sql.grammar.SqlParser.ColumnOptionContext;
import dev.daybreak.sql.grammar.SqlParser.DropColumnsContext;
import dev.daybreak.sql.grammar.SqlParser.DropTagContext;
import dev.daybreak.sql.grammar.SqlParser.ItemContext;
import dev.daybreak.sql.grammar.SqlParser.OrderWritesContext;
import dev.daybreak.sql.grammar.SqlParser.PartitionFieldsContext;
import dev.daybreak.sql.grammar.SqlParser.RenameColumnContext;
import dev.daybreak.sql.grammar.SqlParser.SetOptionContext;
import dev.daybreak.sql.grammar.SqlParser.SetTagContext;
import dev.daybreak.sql.grammar.SqlParser.TypeContext;
import dev.daybreak.sql.grammar.SqlParser.UnsetPropertiesContext;
import dev.daybreak.sql.syntax.CatalogStatement.ColumnDefinition;
import dev.daybreak.sql.syntax.CatalogStatement.Edit;
import dev.daybreak.sql.syntax.CatalogStatement.PartitionField;
import dev.daybreak.sql.syntax.Expression.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Reads one clause of ALTER, as edits of a definition. */
final class AlterationReader {
  private final Terminals terminals;
  private final QueryReader queries;
  private final TableOptions options;
  private final List<Edit> edits = new ArrayList<>();

  private AlterationReader(Terminals terminals, QueryReader queries) {
    this.terminals = terminals;
    this.queries = queries;
    options = new TableOptions(terminals, queries, List.of());
  }

  static List<Edit> edits(AlterationContext rule, Terminals terminals, QueryReader queries) {
    var reader = new AlterationReader(terminals, queries);
    reader.read(rule);
    return reader.edits;
  }

  private void read(AlterationContext clause) {
    switch (clause) {
      case AddColumnsContext rule when rule.ADD() != null ->
          rule.columnDefinitions()
              .columnDefinition()
              .forEach(column -> addColumn(column, rule.ifNotExists() != null));
      case AddColumnsContext rule ->
          throw refusal(rule, "REPLACE COLUMNS (write ADD COLUMNS and DROP COLUMNS)");
      case DropColumnsContext rule ->
          Stream.concat(
                  terminals.paths(rule.paths()).stream(), rule.path().stream().map(terminals::path))
              .forEach(name -> add(new TableEdit.DropColumn(name.parts(), rule.EXISTS() != null)));
      case RenameColumnContext rule ->
          add(
              new TableEdit.RenameColumn(
                  terminals.path(rule.path()).parts(), terminals.word(rule.name())));
      case ChangeColumnContext rule -> changeColumn(rule);
      case PartitionFieldsContext rule -> partitionFields(rule);
      case SetOptionContext rule -> {
        if (rule.tableOption().OPTIONS() != null
            || (rule.tableOption().properties() == null && rule.tableOption().comment() == null)) {
          throw refusal(rule, "A change of a table's place or format");
        }
        add(
            new TableEdit.SetProperties(
                new TableOptions(terminals, queries, List.of(rule.tableOption())).properties));
      }
      case UnsetPropertiesContext rule ->
          add(new TableEdit.UnsetProperties(options.keys(rule.properties())));
      case OrderWritesContext rule -> orderWrites(rule);
      case SetTagContext rule -> setTag(rule);
      case DropTagContext rule ->
          add(new TableEdit.DropTag(terminals.word(rule.name()), rule.EXISTS() != null));
      default -> throw refusal(clause, "A change of one partition");
    }
  }

  private void addColumn(ColumnDefinitionContext rule, boolean ifAbsent) {
    ColumnDefinition column = options.column(rule);
    edits.add(new Edit.AddColumn(column, ifAbsent));
    rule.columnOption().stream()
        .filter(option -> option.NOT() == null && option.DEFAULT() == null)
        .forEach(option -> option(column.name(), option));
  }

  private void changeColumn(ChangeColumnContext rule) {
    Name column = terminals.path(rule.path());
    if (rule.type() != null) {
      changeType(column, rule.type());
    } else if (rule.columnOption() != null) {
      option(column, rule.columnOption());
    } else if (rule.NULL() != null) {
      add(new TableEdit.AllowNulls(column.parts()));
    } else if (rule.columnDefinition() != null) {
      // Hive's form gives the column a new name and type at once.
      ColumnDefinition changed = options.column(rule.columnDefinition());
      changeType(column, rule.columnDefinition().type());
      rule.columnDefinition().columnOption().forEach(option -> option(column, option));
      add(new TableEdit.RenameColumn(column.parts(), changed.name().last()));
    } else {
      edits.add(new Edit.SetDefault(column, new Expression.Null(column.at())));
    }
  }

  private void changeType(Name column, TypeContext type) {
    edits.add(new Edit.ChangeType(column, new TypeReader(terminals).type(type)));
    if (options.partsOf(type, List.of()).stream().anyMatch(TableEdit.Part::required)) {
      throw refusal(type, "NOT NULL for a field that has rows");
    }
  }

  private void option(Name column, ColumnOptionContext rule) {
    if (rule.comment() != null) {
      add(new TableEdit.CommentColumn(column.parts(), options.comment(rule.comment())));
    } else if (rule.FIRST() != null || rule.AFTER() != null) {
      add(
          new TableEdit.MoveColumn(
              column.parts(), rule.name() == null ? null : terminals.word(rule.name())));
    } else if (rule.DEFAULT() != null) {
      edits.add(new Edit.SetDefault(column, queries.exprs.value(rule.value())));
    } else {
      throw refusal(rule, "NOT NULL for a column that has rows");
    }
  }

  private void partitionFields(PartitionFieldsContext rule) {
    if ((rule.REPLACE() != null) != (rule.WITH() != null)) {
      throw terminals.text().malformed(Position.of(rule), "REPLACE and WITH go together here.");
    }
    if (rule.ADD() == null) {
      PartitionField old = fieldOf(rule.item(0));
      add(new TableEdit.DropPartitionField(old.column().last(), old.transform()));
    }
    if (rule.DROP() == null) {
      ItemContext item = rule.item().getLast();
      PartitionField field = fieldOf(item);
      add(
          new TableEdit.AddPartitionField(
              field.column().last(),
              field.transform(),
              item.anyName() == null ? null : terminals.word(item.anyName())));
    }
  }

  private PartitionField fieldOf(ItemContext rule) {
    return options.partitionField(queries.exprs.expr(rule.expr()));
  }

  private void orderWrites(OrderWritesContext rule) {
    List<TableEdit.Key> keys = new ArrayList<>();
    for (var item : rule.orderItems().orderItem()) {
      if (item.expr() == null || !(queries.exprs.expr(item.expr()) instanceof Name column)) {
        throw refusal(item, "An order by anything but columns");
      }
      boolean descending = item.DESC() != null;
      keys.add(
          new TableEdit.Key(
              column.toString(),
              descending,
              item.NULLS() == null ? !descending : item.FIRST() != null));
    }
    add(new TableEdit.OrderWrites(keys));
  }

  private void setTag(SetTagContext rule) {
    if ((rule.WORD() != null && !rule.WORD().getText().equalsIgnoreCase("VERSION"))
        || (rule.REPLACE() != null && rule.ifNotExists() != null)) {
      throw terminals
          .text()
          .malformed(
              Position.of(rule),
              "Write CREATE TAG [IF NOT EXISTS] or [CREATE OR] REPLACE TAG, a name, and any AS OF VERSION id.");
    }
    IfTagged ifTagged =
        rule.REPLACE() == null
            ? rule.ifNotExists() == null ? IfTagged.FAIL : IfTagged.KEEP
            : rule.CREATE() == null ? IfTagged.ONLY_REPLACE : IfTagged.REPLACE;
    add(
        new TableEdit.SetTag(
            terminals.word(rule.name()),
            ifTagged,
            rule.snapshot == null ? null : wholeNumber(rule, rule.snapshot.getText()),
            rule.age == null ? null : retainedMillis(rule)));
  }

  private long retainedMillis(SetTagContext rule) {
    String unit = rule.UNIT().getText().toUpperCase(Locale.ROOT);
    if (!unit.matches("DAYS|HOURS|MINUTES")) {
      throw terminals.text().malformed(Position.of(rule), "RETAIN takes DAYS, HOURS or MINUTES.");
    }
    return TimeUnit.valueOf(unit).toMillis(wholeNumber(rule, rule.age.getText()));
  }

  private long wholeNumber(ParserRuleContext rule, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw terminals.text().malformed(Position.of(rule), text + " is no BIGINT.");
    }
  }

  private void add(TableEdit edit) {
    edits.add(new Edit.Plain(edit));
  }

  private RuntimeException refusal(ParserRuleContext rule, String what) {
    return terminals.text().unsupported(Position.of(rule), what);
  }
}
