package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.storage.iceberg.CatalogLookup;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Looks a statement's names up, under its grants. */
final class CatalogNames {
  private CatalogNames() {}

  static CatalogLookup forReading(Resources resources) {
    return new CatalogLookup(resources.catalog(), resources.store(), resources::checkRead, "read");
  }

  static CatalogLookup forWriting(Resources resources) {
    return new CatalogLookup(
        resources.catalog(), resources.store(), resources::checkWrite, "write");
  }

  /** A team that may write a table can see its definition, and may have no grant to read it. */
  static CatalogLookup forShowing(Resources resources) {
    return new CatalogLookup(
        resources.catalog(), resources.store(), url -> checkEither(resources, url), "read");
  }

  static void checkEither(Resources resources, String url) {
    try {
      resources.checkRead(url);
    } catch (JobException refusal) {
      try {
        resources.checkWrite(url);
      } catch (JobException _) {
        throw refusal;
      }
    }
  }

  /** The schema of this name, or else the session's. */
  static CatalogLookup.Schema schema(@Nullable Name name, Binding binding) {
    String wanted = name == null ? binding.session().namespace() : TableNames.schema(name);
    return forReading(binding.resources())
        .schema(wanted)
        .orElseThrow(() -> missing("schema", wanted));
  }

  static String used(Name name, Binding binding) {
    return used(
        name,
        binding.session(),
        wanted -> binding.resources().catalog().exists() ? schema(name, binding).name() : wanted);
  }

  /** The namespace after USE. Clients ask for {@code default} wherever they connect. */
  static String used(Name name, SessionState session, UnaryOperator<String> spelling) {
    String wanted = TableNames.schema(name);
    if (NameCase.same(wanted, TableNames.CATALOG)) {
      return session.namespace();
    }
    return NameCase.same(wanted, SessionState.INITIAL.namespace())
        ? SessionState.INITIAL.namespace()
        : spelling.apply(wanted);
  }

  static JobException missing(String kind, String name) {
    return new JobException(
        ErrorCode.TABLE_NOT_FOUND,
        "The catalog has no %s %s. Correct the name, or create it first.".formatted(kind, name));
  }

  /** The columns that a query of the table, the view or the temporary view would give. */
  static List<Field> columnsOf(Name name, Binding binding) {
    return binding.check(allOf(name, binding)).fields();
  }

  static Script allOf(Name name, Binding binding) {
    return binding.scriptOf(StoredDefinitions.select(List.of(), new Source.Named(name.at(), name)));
  }

  /** Whether the name is that of a temporary view, or of a table outside the catalog. */
  static boolean isTemporary(Name name, Binding binding) {
    return binding.session().find(SessionState.Kind.VIEW, name.toString()).isPresent()
        || binding.resources().tableNamed(name.toString()).isPresent();
  }
}
