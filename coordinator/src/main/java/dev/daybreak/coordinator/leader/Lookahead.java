package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.daybreak.api.Submission;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.script.Bound;
import dev.daybreak.script.Discarded;
import dev.daybreak.script.SessionState;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.storage.store.HeapBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures what a job has yet to read, for its forecast. It plans each query as if its turn had
 * come, on the tables as they are, and throws the plans away. It writes nothing, and it blocks.
 */
final class Lookahead {
  private final BlockingCall.Size call;
  private final Submission submission;
  private final String team;

  /** The outputs of the work that comes first. Their sizes now are not what will be read. */
  private final List<String> written;

  private final Set<InputSize> fills = new HashSet<>();

  /** The variables that earlier statements are to set by queries, or from such variables. */
  private final Set<String> unset = new HashSet<>();

  Lookahead(BlockingCall.Size call) {
    this.call = call;
    submission = Seeds.seeded(call.submitted().submission(), call.job());
    team = requireNonNull(submission.team());
    written = new ArrayList<>(call.awaitedOutputs());
  }

  Submission submission() {
    return submission;
  }

  BlockingCall.Sized ofQuery(
      Supplier<Query> plan, Planning planning, @Nullable ScriptPlanning scripts) {
    var job = new ScriptPlanning.Job(submission, call.now(), call.tables(), call.grants());
    InputSize size =
        orWholeTables(
            () -> sizeOf(plan.get()),
            () -> planning.tableBytes(team, submission.tables(), call.grants()),
            () ->
                scripts == null
                    ? List.of()
                    : scripts.filteredScans(
                        job, scripts.statements(job).getLast(), SessionState.INITIAL));
    return new BlockingCall.Sized(Map.of(0, size));
  }

  BlockingCall.Sized ofScript(ScriptPlanning planning) {
    var job = new ScriptPlanning.Job(submission, call.now(), call.tables(), call.grants());
    List<StatementText> statements = planning.statements(job);
    SessionState[] session = {
      HeapBudget.OF_PROCESS.keeping(
          team, () -> ScriptCalls.unpack(call.session(), submission.dialect()))
    };
    Map<Integer, InputSize> sizes = new HashMap<>();
    for (int n = call.statement(); n < statements.size(); n++) {
      StatementText statement = statements.get(n);
      Set<String> lastRead = call.lastRead().getOrDefault(n, Set.of());
      sizes.put(
          n,
          orWholeTables(
              () -> {
                boolean awaits = awaitsVariable(statement, session[0]);
                Bound bound = planning.bind(job, statement, session[0]);
                if (bound instanceof Bound.SessionChange(SessionState next)) {
                  // As in a real run, it may not outgrow what the log could hold.
                  var _ = ScriptCalls.pack(next);
                  session[0] = next;
                }
                if (bound instanceof Bound.Assignment assignment) {
                  unset.add(assignment.variable());
                } else if (awaits && bound instanceof Bound.SessionChange) {
                  unset.addAll(namedIn(statement, session[0].variables().keySet()));
                }
                InputSize size = sizeOf(Discarded.rowsOf(bound, session[0]));
                return awaits ? withoutPruned(size) : size;
              },
              () -> planning.tableBytes(job, lastRead),
              () -> planning.filteredScans(job, statement, session[0])));
    }
    return new BlockingCall.Sized(sizes);
  }

  /**
   * A query has no plan while a table is missing that earlier work is to make. Its other tables are
   * then measured one by one.
   */
  private InputSize orWholeTables(
      Supplier<InputSize> planned, Supplier<Map<String, Long>> whole, Supplier<List<Query>> scans) {
    Optional<InputSize> size = unlessRefused(planned);
    return size.isPresent()
        ? size.get()
        : new InputSize(whole.get(), unlessRefused(() -> partsOf(scans.get())).orElse(Map.of()));
  }

  /** Whether it may use a variable that has yet to get its value, also through a view. */
  private boolean awaitsVariable(StatementText statement, SessionState session) {
    return Stream.concat(
            Stream.of(statement),
            session.definitions().stream().map(SessionState.Definition::source))
        .anyMatch(text -> !namedIn(text, unset).isEmpty());
  }

  private static List<String> namedIn(StatementText text, Set<String> names) {
    return names.stream().filter(name -> NameCase.isWordOf(name, text.sql())).toList();
  }

  /** What a filter leaves says nothing while it awaits a variable. */
  private static InputSize withoutPruned(InputSize size) {
    return new InputSize(
        size.whole(), new TreeMap<>(Maps.filterKeys(size.read(), table -> !size.isPruned(table))));
  }

  /** A scan that prunes nothing tells nothing, since the whole query may prune by other means. */
  private Map<String, Long> partsOf(List<Query> scans) {
    Map<String, Long> read = new TreeMap<>();
    Set<String> unpruned = new HashSet<>();
    for (Query scan : scans) {
      InputSize size = sizeOf(scan);
      size.read().forEach((table, bytes) -> read.merge(table, bytes, Math::max));
      size.tables().stream().filter(table -> !size.isPruned(table)).forEach(unpruned::add);
    }
    read.keySet().removeAll(unpruned);
    return read;
  }

  private <T> Optional<T> unlessRefused(Supplier<T> step) {
    try {
      return Optional.of(HeapBudget.OF_PROCESS.keeping(team, step));
    } catch (JobException e) {
      if (e.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private InputSize sizeOf(Bound bound) {
    InputSize size =
        ScriptCalls.queriesOf(bound).stream()
            .map(this::sizeOf)
            .reduce(InputSize.NONE, InputSize::plus);
    if (bound instanceof Bound.Writes(var writes, var _)) {
      writes.forEach(write -> written.add(write.output()));
    } else if (bound instanceof Bound.Export export) {
      written.add(export.url());
    }
    // No cache is filled here, so each of its readers asks for that again.
    return bound instanceof Bound.Fill && !fills.add(size) ? InputSize.NONE : size;
  }

  private InputSize sizeOf(Query query) {
    return InputSize.of(query)
        .without(
            query.tables().entrySet().stream()
                .filter(table -> isWritten(table.getValue().schema().url()))
                .map(Map.Entry::getKey)
                .toList());
  }

  private boolean isWritten(String table) {
    return written.stream()
        .anyMatch(
            output ->
                IcebergUrl.isInCatalog(table) && IcebergUrl.isInCatalog(output)
                    ? Objects.equals(IcebergUrl.catalogName(table), IcebergUrl.catalogName(output))
                    : IcebergUrl.place(table).equals(IcebergUrl.place(output)));
  }
}
