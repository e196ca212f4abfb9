package dev.daybreak.scheduler;

import static dev.daybreak.scheduler.core.Micros.SECOND;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.scheduler.Rig.Held;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CrewSizesTest {
  private static final int WORKERS = 8;
  private static final int JOBS = 8;
  private static final int SPLITS = 256;
  private static final int CROWD = 48;
  private static final int CROWD_SPLITS = 40;

  @Test
  void aFewLargeJobsDoNotEachLeaveTheirRunsBehindOneLink() {
    Rig rig = new Rig(WORKERS, 1);
    for (int job = 0; job < JOBS; job++) {
      rig.submit("job" + job, Rig.scan(0, SPLITS));
    }
    rig.finishAll();

    assertThat(rig.finished).hasSize(JOBS * SPLITS);
    assertThat(
            rig.finished.stream()
                .collect(groupingBy((Held task) -> task.job() + task.worker(), counting()))
                .values())
        .allMatch(splits -> splits <= 2 * SPLITS / WORKERS);
  }

  @Test
  void mostJobsOfACrowdStayOnOneWorker() {
    Rig rig = crowd();
    rig.finishAll();

    Map<String, Map<String, Long>> splitsByJobAndWorker =
        rig.finished.stream().collect(groupingBy(Held::job, groupingBy(Held::worker, counting())));
    assertThat(splitsByJobAndWorker.values())
        .hasSize(CROWD)
        .filteredOn(splits -> Collections.max(splits.values()) >= 0.75 * CROWD_SPLITS)
        .hasSizeGreaterThan(CROWD / 2);
  }

  @Test
  void aJobOfACrowdLeavesAWorkerThatIsStuck() {
    Rig rig = crowd();
    rig.on("w0").forEach(rig::begin);
    List<String> stuck = rig.on("w0").stream().map(Held::job).toList();
    for (long end = rig.now + 30 * SECOND; rig.now < end; rig.pass(SECOND)) {
      List.copyOf(rig.tasks).stream().filter(t -> !t.worker().equals("w0")).forEach(rig::finish);
    }

    assertThat(rig.finished.stream().map(Held::job)).containsAll(stuck);
  }

  private static Rig crowd() {
    return many(WORKERS, CROWD, CROWD_SPLITS);
  }

  private static Rig many(int workers, int jobs, int splits) {
    Rig rig = new Rig(workers, 1);
    rig.tell(
        IntStream.range(0, jobs)
            .mapToObj(job -> "job" + job)
            .flatMap(
                job ->
                    Stream.of(
                        new Event.JobAdded(job, "team", null, false),
                        Rig.stages(job, Rig.scan(0, splits))))
            .toArray(Event[]::new));
    return rig;
  }

  @Test
  void amongManyJobsEachHasAsManyHoldersOnAPoolTwiceAsLarge() {
    for (int workers : List.of(64, 128)) {
      Rig rig = many(workers, 15, 240);
      rig.finishAll();

      assertThat(holders(rig)).filteredOn(count -> count <= 48).hasSizeGreaterThan(7);
    }
  }

  @Test
  void aLoneJobHasTheWholeOfALargePool() {
    Rig rig = many(128, 1, 256);
    rig.finishAll();

    assertThat(holders(rig)).containsExactly(128);
  }

  private static List<Integer> holders(Rig rig) {
    return rig.finished.stream()
        .collect(groupingBy(Held::job, mapping(Held::worker, toSet())))
        .values()
        .stream()
        .map(Set::size)
        .toList();
  }
}
