package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.MINUTE;
import static dev.daybreak.sim.Timeline.SECOND;
import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.leader.Input;
import dev.daybreak.coordinator.leader.Reports;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Verdict;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The users: they submit and cancel, and try again at any coordinator until one answers. */
final class Clients {
  private static final Instant START = Instant.parse("2030-01-01T00:00:00Z");
  private static final long PATIENCE = SECOND;

  private final World world;
  private final Set<Integer> unanswered = new TreeSet<>();
  private final Map<String, Change.DrainSet> drainWishes = new HashMap<>();
  private int tries;

  Clients(World world) {
    this.world = world;
  }

  static Instant wallAt(long micros) {
    return START.plusMillis(micros / MILLI);
  }

  boolean allAnswered() {
    return unanswered.isEmpty();
  }

  void submitAfter(long micros, Recipe recipe) {
    unanswered.add(recipe.number());
    world.time.after(micros, () -> submit(recipe));
  }

  private void submit(Recipe recipe) {
    // Now and then two jobs want the same key.
    int key = world.faults.contains(Fault.KEY_TAKEN) && world.chance(0.2) ? 0 : recipe.number();
    String output = world.table == null ? "s3://out/" + key + ".csv" : SimTable.URL;
    output = world.scripts == null ? output : Submission.NO_OUTPUT;
    Store.Stored existing = world.store.objects.get(output);
    String replaces = existing != null && world.chance(0.7) ? existing.etag() : null;
    List<String> earlier = world.promises.acknowledgedJobs();
    var submission =
        new Submission(
            "recipe-" + recipe.number(),
            Map.of(),
            Map.of(),
            output,
            replaces != null,
            "team" + world.random.nextInt(3),
            null,
            "key" + recipe.number(),
            world.chance(0.3) ? wallAt(world.time.now() + world.between(SECOND, MINUTE)) : null,
            !earlier.isEmpty() && world.chance(0.1) ? List.of(world.pick(earlier)) : List.of());
    offer(
        recipe,
        submission,
        replaces,
        world.scripts == null
            ? null
            : new Change.Submitted.Script(world.scripts.draw(recipe), null));
  }

  private void offer(
      Recipe recipe,
      Submission submission,
      @Nullable String replaces,
      Change.Submitted.@Nullable Script script) {
    if (!unanswered.contains(recipe.number())) {
      return;
    }
    String id = "j" + ++tries + "-" + recipe.number();
    var change =
        new Change.Submitted(
            id,
            submission,
            "",
            replaces,
            wallAt(world.time.now()),
            false,
            null,
            null,
            script,
            null);
    world.promises.offered(change);
    ask(
        request -> new Input.Proposed(request, List.of(change)),
        verdict -> {
          unanswered.remove(recipe.number());
          switch (verdict) {
            case Verdict.Accepted() -> world.promises.acknowledged(id);
            case Verdict.Repeated(String job) -> world.promises.acknowledged(job);
            case Verdict.Refused refused -> world.promises.refused(refused);
            case Verdict.TooLate() -> throw new Violation("A submission was called too late");
          }
        });
    world.time.after(PATIENCE, () -> offer(recipe, submission, replaces, script));
  }

  void cancel(String job) {
    world.promises.cancelling(job);
    ask(request -> new Input.CancelAsked(request, job, "asked"), verdict -> {});
  }

  /** Sets whether a worker is drained, and goes on asking whenever the log disagrees. */
  void drain(String worker, boolean draining) {
    var wish = new Change.DrainSet(worker, draining);
    if (drainWishes.put(worker, wish) == null) {
      pressDrain(worker);
    }
  }

  private void pressDrain(String worker) {
    Change.DrainSet wish = requireNonNull(drainWishes.get(worker));
    if (world.consensus.group().log.settings().draining().contains(worker) != wish.draining()) {
      ask(request -> new Input.Proposed(request, List.of(wish)), _ -> {});
    }
    world.time.after(PATIENCE, () -> pressDrain(worker));
  }

  /** Asks every coordinator that believes it leads, as a client with stale addresses might. */
  private void ask(LongFunction<Input> request, Consumer<Verdict> answer) {
    for (SimCoordinator coordinator : world.coordinators) {
      coordinator.life.after(
          world.latency(),
          () -> {
            Leadership leadership = coordinator.leadership();
            if (leadership != null) {
              leadership.request(request, answer);
            }
          });
    }
  }

  /** Reads every status, as the pages do, and checks what they say of ended jobs. */
  void poll() {
    for (SimCoordinator coordinator : world.coordinators) {
      Leadership leadership = coordinator.leadership();
      Reports reports = leadership == null ? null : leadership.reports();
      if (reports != null && coordinator.life.running()) {
        reports.log().jobs().values().forEach(job -> world.promises.reported(reports.status(job)));
      }
    }
  }
}
