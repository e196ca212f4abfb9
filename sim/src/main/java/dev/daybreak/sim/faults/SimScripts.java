package dev.daybreak.sim.faults;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Grants;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.coordinator.leader.ScriptPlanning;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Type;
import dev.daybreak.scheduler.lineage.Job;
import dev.daybreak.script.Bound;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.script.SessionState;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.TableNeeds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Scripts whose statements set the session, append their recipe's rows to the {@link SimTable}, or
 * change a catalog that fails at will. It checks that a script is a row of jobs: each effect once,
 * in order, none after the script's end, and the end true to them.
 */
final class SimScripts implements ScriptPlanning {
  private enum Kind {
    SET,
    INSERT,
    ALTER,
    /** Cannot be bound. */
    WRONG
  }

  private final World world;

  /** By recipe. */
  private final Map<Integer, List<Kind>> statements = new HashMap<>();

  /** By script, the statements that have had their effects, from 1. */
  private final Map<String, List<Integer>> effects = new HashMap<>();

  private final Set<String> changesMade = new HashSet<>();
  private final Set<String> ended = new HashSet<>();

  SimScripts(World world) {
    this.world = world;
  }

  /** Draws a recipe's script, and gives its length. */
  int draw(Recipe recipe) {
    List<Kind> usual = List.of(Kind.SET, Kind.INSERT, Kind.ALTER);
    List<Kind> kinds =
        Stream.generate(() -> world.chance(0.03) ? Kind.WRONG : world.pick(usual))
            .limit(world.between(1, 8))
            .toList();
    statements.put(recipe.number(), kinds);
    return kinds.size();
  }

  /** The script of a statement's job; the id itself for any other. */
  static String scriptOf(String job) {
    return Stream.of(job.split("-", -1)).limit(2).collect(Collectors.joining("-"));
  }

  private List<Kind> kindsOf(String text) {
    return requireNonNull(statements.get(Recipe.numberIn(text)));
  }

  @Override
  public List<StatementText> statements(Job job) {
    String sql = job.submission().sql();
    return IntStream.rangeClosed(1, kindsOf(sql).size())
        .mapToObj(line -> new StatementText(sql, line, 1))
        .toList();
  }

  @Override
  public Bound bind(Job job, StatementText statement, SessionState session) {
    List<Kind> kinds = kindsOf(statement.sql());
    int before = statement.line() - 1;
    world.promises.require(
        session.settings().size() == Collections.frequency(kinds.subList(0, before), Kind.SET),
        "Statement %d of %s has the session %s",
        statement.line(),
        statement.sql(),
        session);
    failAtWill();
    return switch (kinds.get(before)) {
      case SET -> new Bound.SessionChange(session.withSetting("line" + statement.line(), ""));
      case INSERT ->
          Bound.Writes.of(
              SimTable.URL, new RecipePlanning(world).compile(job.submission(), job.at(), null));
      case ALTER -> new Bound.CatalogChange(new CatalogIntent.AlterSchema("lake", null, List.of()));
      case WRONG -> throw new JobException(ErrorCode.UNKNOWN_NAME, "There is no such table.");
    };
  }

  @Override
  public void change(
      String team,
      CatalogIntent intent,
      Attempt attempt,
      @Nullable Grants grants,
      Function<String, TableNeeds> use) {
    failAtWill();
    if (changesMade.add(attempt.job())) {
      tookEffect(attempt.job());
    }
    failAtWill();
  }

  private void failAtWill() {
    if (!world.faults.isEmpty() && world.chance(0.1)) {
      throw new JobException(ErrorCode.STORE_UNAVAILABLE, "The catalog did not answer.");
    }
  }

  /** Takes the id of a statement's job, or of its change of the catalog. */
  void tookEffect(String id) {
    String script = scriptOf(id);
    int number = Integer.parseInt(id.split("[-_]", -1)[2]);
    List<Integer> done = effects.computeIfAbsent(script, _ -> new ArrayList<>());
    world.promises.require(!ended.contains(script), "%s acted after its script had ended", id);
    world.promises.require(
        done.equals(actingBefore(script, number)), "%s acted after the statements %s", id, done);
    world.promises.acted(id, number);
    done.add(number);
  }

  private List<Integer> actingBefore(String script, int number) {
    List<Kind> kinds = kindsOf(script);
    return IntStream.range(1, number).filter(n -> kinds.get(n - 1) != Kind.SET).boxed().toList();
  }

  /** Checks what a client is told of a script that has ended. */
  void reported(JobStatus status) {
    String script = status.id();
    if (ErrorCode.OUTCOME_UNKNOWN.name().equals(status.errorCode())) {
      return;
    }
    ended.add(script);
    Matcher stop = Pattern.compile("Statement (\\d+) of").matcher(String.valueOf(status.reason()));
    int reached =
        status.state() == JobState.SUCCEEDED
            ? kindsOf(script).size() + 1
            : stop.lookingAt() ? Integer.parseInt(requireNonNull(stop.group(1))) : 1;
    List<Integer> done = effects.getOrDefault(script, List.of());
    world.promises.require(
        done.equals(actingBefore(script, reached)),
        "%s did %s, and says: %s",
        script,
        done,
        status);
  }

  boolean isWrong(String script) {
    return kindsOf(script).contains(Kind.WRONG);
  }

  @Override
  public String resultOf(String job, OutputFormat format) {
    throw new Violation("No statement gives rows");
  }

  @Override
  public Optional<Literal> valueOf(String job, Type type) {
    throw new Violation("No statement gives rows");
  }
}
