package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableRead;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.syntax.Script;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How far an insert into several tables has got, and what it read. It is logged, so that the
 * inserts that are left can be bound again on the same rows.
 *
 * @param id marks its commits
 * @param done how many of them have been made
 * @param definitions a digest of the stored views and functions that it uses
 */
public record Inserts(
    String id, Instant clock, int done, String definitions, Map<String, Source> sources) {
  /** The digest is of its columns, and of its files unless a snapshot names those. */
  public record Source(@Nullable TableRead read, String digest) {
    static Source of(PinnedTable table) {
      Hasher digest =
          Hashing.sha256().newHasher().putUnencodedChars(table.schema().columns().toString());
      if (table.schema().fieldIds() != null) {
        digest.putUnencodedChars(new TreeMap<>(table.schema().fieldIds().columns()).toString());
      }
      if (table.read() == null) {
        table
            .files()
            .forEach(
                file ->
                    digest.putUnencodedChars(file.url() + " " + file.etag()).putLong(file.size()));
      }
      return new Source(
          table.read() instanceof TableRead read ? read.withoutRevision() : null,
          digest.hash().toString());
    }
  }

  static Inserts of(List<Script> queries, Binding binding) {
    Map<String, Source> sources = new TreeMap<>();
    for (Script query : queries) {
      binding
          .pin(query)
          .forEach((name, table) -> sources.computeIfAbsent(name, _ -> Source.of(table)));
    }
    return new Inserts(
        UUID.randomUUID().toString(),
        binding.environment().now(),
        0,
        definitionsOf(queries),
        sources);
  }

  /**
   * Of a turn that 0.4.0 logged. Its binder takes the tables as they are, and the leader compares
   * them.
   */
  public static Inserts unrecorded(Instant clock) {
    return new Inserts("", clock, 0, definitionsOf(List.of()), Map.of());
  }

  Inserts recorded(List<Script> queries, Binding binding) {
    if (!definitions.equals(definitionsOf(queries))) {
      throw changed("A view or function");
    }
    return id.isEmpty() ? of(queries, binding).after(done) : this;
  }

  /** Once so many more have committed. */
  public Inserts after(int more) {
    return new Inserts(id, clock, done + more, definitions, sources);
  }

  private static String definitionsOf(List<Script> queries) {
    Hasher digest = Hashing.sha256().newHasher();
    queries.stream()
        .flatMap(query -> query.defined().stream())
        .map(Script.Definition::origin)
        .filter(origin -> origin.outside() != null)
        .forEach(
            origin ->
                digest.putUnencodedChars(
                    origin.text().sql() + origin.spark() + origin.namespace()));
    return digest.hash().toString();
  }

  /** The table as the first insert read it. */
  PinnedTable asRead(String name, PinnedTable now, Resources resources) {
    Source then = sources.get(name);
    PinnedTable table = now;
    if (then != null
        && then.read instanceof TableRead read
        && now.read() instanceof TableRead current
        && current.uuid().equals(read.uuid())
        && !current.withoutRevision().equals(read)) {
      var spec = TableSpec.of(read.url() + new AsOf.Rows(read.snapshot()).suffix());
      PinnedTable old = requireNonNull(resources.pin(Map.of(name, spec)).get(name));
      table =
          new PinnedTable(old.schema(), old.files(), old.rows(), old.stats(), old.layout(), read);
    }
    if (!Source.of(table).equals(then)) {
      throw changed("The table " + name);
    }
    return table;
  }

  public static JobException changed(String what) {
    return new JobException(
        ErrorCode.INPUT_CHANGED,
        what + " may no longer be as the statement's first insert read it.");
  }
}
