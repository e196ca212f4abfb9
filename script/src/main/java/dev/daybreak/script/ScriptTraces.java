package dev.daybreak.script;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.script.Foresight.Effect;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.CatalogStatement.Kind;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.RowChange;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.NameHistory;
import dev.daybreak.storage.iceberg.SideBySide;
import dev.daybreak.storage.iceberg.StatementId;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.iceberg.TableInfo;
import dev.daybreak.storage.iceberg.Targets;
import dev.daybreak.storage.store.StoreException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a script has run statements that a restore has forgotten. It binds none, since
 * their input may be long gone.
 *
 * <p>Invariant: a statement may run only if each name that it acts on has an unbroken history since
 * the script was submitted, or since one of its earlier statements. A table that has been dropped
 * and made again would show nothing of a forgotten write.
 */
public final class ScriptTraces {
  /** What had each name that a script acts on, when it was submitted. */
  public record Pins(Map<String, NameHistory.Pin> byName) {
    public static final Pins NONE = new Pins(Map.of());
  }

  /**
   * A statement's effect on a name, or on the URL of an object or of a table outside the catalog.
   *
   * @param name null if only running could tell
   */
  private record Use(int statement, Kind kind, @Nullable String name, Effect effect) {
    /** Whether it is outside the catalog. */
    boolean isOfUrl() {
      return name != null && name.contains("/");
    }

    String key() {
      return kind + " " + (name == null || isOfUrl() ? name : NameCase.fold(name));
    }

    boolean cascadesTo(@Nullable String other) {
      return effect == Effect.CASCADES
          && name != null
          && other != null
          && NameCase.fold(other).startsWith(NameCase.fold(name + "."));
    }
  }

  private final Resources resources;
  private final CatalogLookup lookup;
  private final Map<String, List<Use>> uses = new TreeMap<>();
  private Predicate<String> trusted = _ -> false;

  /** Takes the whole script, and the session that it starts in. */
  public ScriptTraces(
      List<StatementText> statements,
      SessionState start,
      Environment environment,
      Resources resources) {
    this.resources = resources;
    lookup = CatalogNames.forWriting(resources);
    SessionState session = start;
    for (int n = 0; n < statements.size(); n++) {
      StatementText source = Settings.fill(statements.get(n), session, environment);
      Statement statement = source.parse(environment.language(), environment.parameters());
      var origin = new Origin(source.placed(), null, session.namespace());
      for (Foresight.Target target : Foresight.targetsOf(statement, session)) {
        String given = statement instanceof RowChange ? urlOf(target.name()) : null;
        if (given == null ? resources.catalog().exists() : IcebergUrl.is(given)) {
          String name =
              given == null
                  ? nameOf(target, origin)
                  : requireNonNullElse(IcebergUrl.catalogName(given), given);
          add(new Use(n, target.kind(), name, target.effect()));
        }
      }
      if (statement instanceof Statement.Export export) {
        add(new Use(n, Kind.TABLE, Exports.urlOf(export), Effect.CREATES));
      }
      try {
        session = Foresight.after(statement, session, environment);
      } catch (JobException _) {
        // An earlier release has accepted this setting. Its statement reports it in its turn.
      }
    }
  }

  private void add(Use use) {
    uses.computeIfAbsent(use.key(), _ -> new ArrayList<>()).add(use);
  }

  private @Nullable String urlOf(Name table) {
    return resources.tableNames().stream()
        .filter(NameCase.sameAs(table.toString()))
        .sorted()
        .findFirst()
        .map(given -> resources.table(given).url())
        .orElse(null);
  }

  private static @Nullable String nameOf(Foresight.Target target, Origin origin) {
    if (!target.isKnown()) {
      return null;
    }
    return target.kind() == Kind.SCHEMA
        ? TableNames.schema(target.name())
        : TableNames.qualified(target.name(), origin);
  }

  /** Whether the script acts on nothing. */
  public boolean isEmpty() {
    return uses.isEmpty();
  }

  /** It lacks what the script may not write, and fails while that cannot be told. */
  public Footprint footprint() {
    List<Use> all = uses.values().stream().map(List::getFirst).toList();
    return new Footprint(
        !all.stream().allMatch(Use::isOfUrl),
        all.stream()
            .filter(Use::isOfUrl)
            .flatMap(use -> folderOf(requireNonNull(use.name)).stream())
            .toList());
  }

  private Optional<String> folderOf(String url) {
    return unlessRefused(() -> Optional.of(resources.writable(url)), Optional.<String>empty())
        .map(IcebergUrl::place)
        .map(place -> IcebergUrl.is(url) ? place : place.substring(0, place.lastIndexOf('/')));
  }

  /** Whether a table that the script acts on has the commit of one of these keyed requests. */
  public boolean showAnyOf(List<String> requests, Instant now) {
    List<Use> tables =
        uses.values().stream().map(List::getFirst).filter(use -> use.kind == Kind.TABLE).toList();
    return SideBySide.map(tables, use -> historyIfAllowed(use).hasAnyOf(requests, now))
        .contains(true);
  }

  /** Whether the table is gone, and is one that the script drops or renames. */
  public boolean hasRemoved(String url) {
    return hasRemoved(url, uses.values().stream().flatMap(List::stream));
  }

  /** The same, unless the script goes on to make it again. */
  public boolean endsWithout(String url) {
    return hasRemoved(url, uses.values().stream().map(List::getLast));
  }

  private boolean hasRemoved(String url, Stream<Use> among) {
    String table = url.substring(Math.max(url.lastIndexOf('/'), url.lastIndexOf('.')) + 1);
    return among
        .map(
            use ->
                use.effect == Effect.CASCADES && use.name != null
                    ? new Use(use.statement, Kind.TABLE, use.name + "." + table, Effect.REMOVES)
                    : use)
        .filter(use -> use.kind == Kind.TABLE && use.effect == Effect.REMOVES)
        .anyMatch(
            use -> use.name != null && isNameOf(use.name, url) && historyOf(use).uuid() == null);
  }

  /** A table's URL after the renames among the statements in this half-open range, from 0. */
  public String renamed(String url, int from, int to) {
    Map<Integer, List<Use>> byStatement =
        uses.values().stream()
            .flatMap(List::stream)
            .filter(use -> use.kind == Kind.TABLE && use.name != null)
            .collect(Collectors.groupingBy(Use::statement));
    String now = url;
    for (int n = from; n < to; n++) {
      Map<Effect, String> names = new EnumMap<>(Effect.class);
      byStatement
          .getOrDefault(n, List.of())
          .forEach(use -> names.put(use.effect, requireNonNull(use.name)));
      if (names.get(Effect.REMOVES) instanceof String old && isNameOf(old, now)) {
        if (!(names.get(Effect.CREATES) instanceof String name)) {
          break;
        }
        now = IcebergUrl.inCatalog(name, IcebergUrl.location(url));
      }
    }
    return now;
  }

  /** Whether the script drops the schema of this name, with all that is in it. */
  public boolean dropsSchemaOf(String name) {
    return uses.values().stream().flatMap(List::stream).anyMatch(use -> use.cascadesTo(name));
  }

  /** A warehouse's table goes by its folder, which spells its name. */
  private static boolean isNameOf(String name, String url) {
    return IcebergUrl.catalogName(url) instanceof String own
        ? NameCase.same(name, own)
        : NameCase.fold(url).endsWith(NameCase.fold("/" + name.replace('.', '/')));
  }

  /** A name that cannot be looked at is left out. Its statement reports that in its turn. */
  public Pins pin() {
    Map<String, NameHistory.Pin> pins = new TreeMap<>();
    SideBySide.map(uses.values(), all -> pinOf(all.getFirst())).forEach(pins::putAll);
    return new Pins(pins);
  }

  private Map<String, NameHistory.Pin> pinOf(Use use) {
    try {
      return Map.of(use.key(), historyOf(use).pin());
    } catch (JobException | StoreException _) {
      return Map.of();
    }
  }

  /**
   * Takes what other evidence says that no forgotten statement has reached. Such a URL needs no
   * proof, but is still looked at, since that evidence may have been restored with the catalog.
   *
   * @param local whether it may have gone back with the catalog's folder. A REST catalog's names
   *     would not, nor the tables that it keeps elsewhere
   */
  public void trust(boolean catalog, boolean local, Predicate<String> urls) {
    trusted = urls;
    boolean mayLieElsewhere = local && !resources.catalog().isWarehouse();
    uses.values()
        .removeIf(
            all ->
                catalog
                    && !all.getFirst().isOfUrl()
                    && !(mayLieElsewhere && reachesUntrustedTable(all)));
  }

  private boolean reachesUntrustedTable(List<Use> all) {
    return unlessRefused(() -> tablesUnder(all), List.<TableInfo>of()).stream()
        .anyMatch(table -> !isTrusted(IcebergUrl.of(IcebergUrl.place(table.url()))));
  }

  private List<TableInfo> tablesUnder(List<Use> all) {
    if (!(all.getFirst().name instanceof String name)) {
      return List.of();
    }
    if (all.stream().anyMatch(use -> use.effect == Effect.CASCADES)) {
      return lookup.schema(name).stream()
          .flatMap(schema -> lookup.contents(schema.name(), true).tables().stream())
          .toList();
    }
    return all.getFirst().kind == Kind.TABLE ? lookup.table(name).stream().toList() : List.of();
  }

  /** One name's uses, with each drop of its schema as a further one. */
  private static List<Use> withCascades(List<Use> own, List<Use> cascades) {
    Use any = own.getFirst();
    return Stream.concat(
            own.stream(),
            cascades.stream()
                .filter(drop -> !any.isOfUrl() && drop.cascadesTo(any.name))
                .map(drop -> new Use(drop.statement, any.kind, any.name, Effect.REMOVES)))
        .sorted(comparingInt(Use::statement))
        .toList();
  }

  /**
   * The number, from 1, of the script's last statement that shows under any name that it has yet to
   * act on; 0 if none does.
   *
   * @param done how many statements the log knows to have run
   * @param inserts how many of the next statement's it knows to have committed
   * @throws JobException if no later one shows, but one of those names cannot prove that none ran
   */
  public int lastShown(String script, int done, int inserts, Pins pins) {
    var known = new StatementId(script, done + 1, inserts);
    int last = 0;
    Use unproven = null;
    List<Use> cascades =
        uses.values().stream()
            .flatMap(List::stream)
            .filter(use -> use.effect == Effect.CASCADES && use.statement < done)
            .toList();
    try {
      for (List<Use> own : uses.values()) {
        List<Use> all = withCascades(own, cascades);
        Use use = all.getLast();
        if (use.statement >= done) {
          boolean isTrusted = use.isOfUrl() && isTrusted(requireNonNull(use.name));
          NameHistory now = isTrusted ? historyIfAllowed(use) : historyOf(use);
          List<String> left =
              now.uuid() == null
                      && use.kind != Kind.SCHEMA
                      && IcebergUrl.isName(requireNonNull(use.name))
                  ? lookup.filesLeftUnder(use.name)
                  : now.snapshotJobs();
          List<String> forgotten =
              Nodes.concat(now.receipts(), left).stream()
                  .filter(
                      id ->
                          StatementId.of(id)
                              .filter(each -> each.statement() > done && known.implies(each))
                              .isEmpty())
                  .toList();
          last = numbersIn(forgotten, script).reduce(last, Math::max);
          if (!isTrusted && !isUnbroken(all, done, pins.byName.get(use.key()), now, script)) {
            unproven = use;
          }
        }
      }
    } catch (StoreException e) {
      throw e.asJobException();
    }
    if (last <= done && unproven != null) {
      throw unknown(unproven);
    }
    return last;
  }

  /** By where it really is, since a link may lead into a trusted folder, or out of it. */
  private boolean isTrusted(String url) {
    return trusted.test(folderOf(url).orElse(url));
  }

  private static boolean isUnbroken(
      List<Use> all, int done, NameHistory.@Nullable Pin pin, NameHistory now, String script) {
    List<Use> past = all.stream().filter(use -> use.statement < done).toList();
    List<Effect> coming = all.stream().skip(past.size()).map(Use::effect).toList();
    boolean expected = pin == null || pin.uuid() != null;
    int drops = 0;
    for (Use use : past) {
      boolean removes = use.effect == Effect.REMOVES || use.effect == Effect.CASCADES;
      drops += removes && expected ? 1 : 0;
      expected = use.effect == Effect.CHANGES ? expected : !removes;
    }
    if (now.uuid() == null) {
      return pin != null
          && !expected
          && now.drops() <= pin.drops() + drops
          && (now.receipts().isEmpty() || now.hasReceiptsSince(pin));
    }
    if (coming.stream().allMatch(Effect.ENSURES::equals)) {
      return true;
    }
    return expected
        && !coming.contains(Effect.CASCADES)
        && ((pin != null && now.continues(pin))
            || numbersIn(now.receipts(), script)
                .anyMatch(number -> past.stream().anyMatch(use -> use.statement + 1 == number)));
  }

  /** A statement's id is its script's, a hyphen and its number, and then perhaps more. */
  private static IntStream numbersIn(List<String> ids, String script) {
    Pattern id = Pattern.compile(Pattern.quote(script) + "-(\\d{1,9})");
    return ids.stream()
        .map(id::matcher)
        .filter(Matcher::lookingAt)
        .mapToInt(found -> Integer.parseInt(requireNonNull(found.group(1))));
  }

  private NameHistory historyIfAllowed(Use use) {
    return unlessRefused(() -> historyOf(use), NameHistory.ofObject(Optional.empty()));
  }

  /** A statement reports a refusal in its turn. */
  private static <T> T unlessRefused(Supplier<T> look, T otherwise) {
    JobException failure;
    try {
      return look.get();
    } catch (StoreException e) {
      failure = e.asJobException();
    } catch (JobException e) {
      failure = e;
    }
    if (failure.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT) {
      throw failure;
    }
    return otherwise;
  }

  private NameHistory historyOf(Use use) {
    if (!(use.name instanceof String name)) {
      throw unknown(use);
    }
    if (name.contains("/") && !IcebergUrl.is(name)) {
      return NameHistory.ofObject(resources.store().head(resources.writable(name)));
    }
    return switch (use.kind) {
      case TABLE ->
          IcebergUrl.is(name)
              ? Targets.historyAt(
                  resources.store(), resources.catalog(), name, resources::checkWrite)
              : lookup.historyOfTable(name);
      case VIEW -> lookup.historyOf(StoredSql.Kind.VIEW, name);
      case FUNCTION -> lookup.historyOf(StoredSql.Kind.FUNCTION, name);
      case SCHEMA -> lookup.historyOfSchema(name);
    };
  }

  private static JobException unknown(Use use) {
    return new JobException(
        ErrorCode.OUTCOME_UNKNOWN,
        "It has yet to act on the %s %s, or has done so, and that one is gone or this one is newer. Look at it, and submit what is left."
            .formatted(
                NameCase.fold(use.kind.name()),
                requireNonNullElse(use.name, "that a variable names")));
  }
}
