package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.storage.iceberg.commit.NextVersion;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.definition.TableEdits;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;
import org.apache.iceberg.view.ImmutableSQLViewRepresentation;
import org.apache.iceberg.view.ImmutableViewVersion;
import org.apache.iceberg.view.SQLViewRepresentation;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewProperties;
import org.apache.iceberg.view.ViewVersion;
import org.jspecify.annotations.Nullable;

/**
 * A stored view or function, which is kept as an Iceberg view.
 *
 * @param sql a view's query, or what follows a function's name
 * @param namespace where the bare names in it are looked for
 * @param settings under which it was defined, as far as they can change its meaning
 * @param columns a view's
 * @param sources the names that its query gave those columns; empty if they go by position
 */
public record StoredSql(
    String sql,
    String dialect,
    String namespace,
    Map<String, String> settings,
    List<TableInfo.Column> columns,
    List<String> sources,
    Map<String, String> properties) {
  /** Among its settings, the catalog of its names. Spark records none for the view's own. */
  public static final String CATALOG = "catalog";

  /** Spark's own key. */
  private static final String SOURCES_KEY = "spark.query-column-names";

  private static final String ONE_VERSION = "1";
  private static final String SETTING = "daybreak.setting.";

  /** The text that they belong to. Another engine may replace that, and keep the properties. */
  private static final String SETTINGS_OF = "daybreak.settings-of";

  /** Which they are. A replacement does not remove those of one that it did not see. */
  private static final String SETTING_NAMES = "daybreak.setting-names";

  /** Functions have names of their own, beside those of tables and views. */
  public enum Kind {
    VIEW,
    FUNCTION;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  static StoredSql of(ViewMetadata view, String name) {
    ViewVersion version = view.currentVersion();
    SQLViewRepresentation text =
        version.representations().stream()
            .filter(SQLViewRepresentation.class::isInstance)
            .map(SQLViewRepresentation.class::cast)
            .max(Comparator.comparing(each -> NameCase.same(each.dialect(), "spark")))
            .orElseThrow(
                () -> new JobException(ErrorCode.NOT_SUPPORTED, name + " is not written in SQL."));
    Map<String, String> properties = new TreeMap<>(view.properties());
    String sources = properties.remove(SOURCES_KEY);
    properties.keySet().removeIf(TableInfo::isOwn);
    properties.remove(ViewProperties.VERSION_HISTORY_SIZE, ONE_VERSION);
    return new StoredSql(
        text.sql(),
        NameCase.fold(text.dialect()),
        version.defaultNamespace().isEmpty()
            ? Directory.schemaOf(name)
            : version.defaultNamespace().toString(),
        settingsOf(view, text.sql()),
        TableInfo.columnsOf(view.schema()),
        sources == null || sources.isEmpty() ? List.of() : List.of(sources.split(",", -1)),
        properties);
  }

  private static Map<String, String> settingsOf(ViewMetadata view, String sql) {
    if (view.currentVersion().defaultCatalog() instanceof String catalog) {
      return Map.of(CATALOG, catalog);
    }
    if (!digestOf(sql).equals(view.properties().get(SETTINGS_OF))) {
      return Map.of();
    }
    var settings = new TreeMap<>(PropertyUtil.propertiesWithPrefix(view.properties(), SETTING));
    if (view.properties().get(SETTING_NAMES) instanceof String names) {
      settings.keySet().retainAll(List.of(names.split(",", -1)));
    }
    return settings;
  }

  private static String digestOf(String sql) {
    return NextVersion.uuidOf(sql).toString();
  }

  /** The view's next metadata, with this as its current version and with these properties only. */
  ViewMetadata after(@Nullable ViewMetadata base, String folder, String job) {
    var version =
        ImmutableViewVersion.builder()
            .versionId(1)
            .schemaId(0)
            .putSummary(NextVersion.JOB_KEY, job)
            .timestampMillis(System.currentTimeMillis())
            .defaultNamespace(Namespace.of(namespace.split("\\.", -1)))
            .addRepresentations(
                ImmutableSQLViewRepresentation.builder().sql(sql).dialect(dialect).build());
    Map<String, String> all = new TreeMap<>(properties);
    settings.forEach((key, value) -> all.put(SETTING + key, value));
    all.put(SETTINGS_OF, digestOf(sql));
    all.put(SETTING_NAMES, String.join(",", new TreeSet<>(settings.keySet())));
    if ((base == null ? ONE_VERSION : base.properties().get(ViewProperties.VERSION_HISTORY_SIZE))
        instanceof String kept) {
      all.putIfAbsent(ViewProperties.VERSION_HISTORY_SIZE, kept);
    }
    all.put(SOURCES_KEY, String.join(",", sources));
    ViewMetadata.Builder next =
        base == null
            ? ViewMetadata.builder().assignUUID(UUID.randomUUID().toString()).setLocation(folder)
            : ViewMetadata.buildFrom(base);
    if (base != null) {
      if (base.currentVersion().representations().stream()
          .anyMatch(
              each ->
                  each instanceof SQLViewRepresentation old && !old.dialect().equals(dialect))) {
        all.put(ViewProperties.REPLACE_DROP_DIALECT_ALLOWED, "true");
      }
      next.removeProperties(
          base.properties().keySet().stream()
              .filter(key -> !all.containsKey(key) && !key.equals(Receipts.KEY))
              .collect(Collectors.toSet()));
    }
    return next.setProperties(all).setCurrentVersion(version.build(), schema()).build();
  }

  /** Those that Daybreak has created do, unless they ask for more. See {@code RestView}. */
  static boolean keepsOneVersion(ViewMetadata view) {
    return ONE_VERSION.equals(view.properties().get(ViewProperties.VERSION_HISTORY_SIZE));
  }

  /** The view with other properties, and its definition as it is. */
  static ViewMetadata altered(
      ViewMetadata base, String name, UnaryOperator<Map<String, String>> edit, String job) {
    Map<String, String> before = of(base, name).properties;
    Map<String, String> after = edit.apply(before);
    if (after.equals(before)) {
      return base;
    }
    Map<String, String> set = new TreeMap<>(after);
    set.entrySet().removeAll(before.entrySet());
    ViewMetadata.Builder next =
        ViewMetadata.buildFrom(base)
            .removeProperties(
                before.keySet().stream()
                    .filter(key -> !after.containsKey(key))
                    .collect(Collectors.toSet()))
            .setProperties(set);
    if (keepsOneVersion(base)) {
      // A copy takes the version's place, so that this request cannot be applied again.
      Map<String, String> summary = new TreeMap<>(base.currentVersion().summary());
      summary.put(NextVersion.JOB_KEY, job);
      next.setCurrentVersion(
          ImmutableViewVersion.builder()
              .from(base.currentVersion())
              .summary(summary)
              .timestampMillis(System.currentTimeMillis())
              .build(),
          base.schema());
    }
    return next.build();
  }

  private Schema schema() {
    var ids = new AtomicInteger();
    return new Schema(
        columns.stream()
            .map(
                column ->
                    Types.NestedField.optional(
                        ids.incrementAndGet(),
                        column.name(),
                        column.type() == null
                            ? Types.StringType.get()
                            : TableEdits.typeOf(column.type(), ids),
                        column.comment()))
            .toList());
  }
}
