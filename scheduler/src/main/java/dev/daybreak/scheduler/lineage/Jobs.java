package dev.daybreak.scheduler.lineage;

import dev.daybreak.protocol.StageId;
import dev.daybreak.scheduler.Event;
import dev.daybreak.scheduler.disks.Lookahead;
import dev.daybreak.scheduler.forecast.Pace;
import dev.daybreak.scheduler.sharing.Team;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The live jobs and their teams, indexed so that a step looks only at those that it changed. */
public final class Jobs {
  private final NavigableSet<Job> mutableRunnable = new TreeSet<>(Job.BY_RANK);
  private final Set<Job> mutableRepairing = new LinkedHashSet<>();

  /** Those that have splits to hand out. Whoever changes ranks must then {@link #reorder} it. */
  public final NavigableSet<Job> runnable = Collections.unmodifiableNavigableSet(mutableRunnable);

  /** Those of the runnable jobs that have lost runs to make again for later stages. */
  public final Set<Job> repairing = Collections.unmodifiableSet(mutableRepairing);

  /** Those that this step has changed, and must settle before it places anything. */
  private final SequencedSet<Job> changed = new LinkedHashSet<>();

  /**
   * Shared stages are settled after their readers. One that seemed to have none would lose its
   * tasks.
   */
  private final NavigableSet<Job> changedShared =
      new TreeSet<>(Comparator.comparingLong(job -> job.sequence));

  public final Pace pace = new Pace();
  public final Lookahead lookahead = new Lookahead();

  private final Map<String, Job> byId = new LinkedHashMap<>();
  private final Map<String, Team> teams = new TreeMap<>();
  private long added;

  public void add(Event.JobAdded event) {
    if (!byId.containsKey(event.job())) {
      Team team = team(event.team());
      team.jobs++;
      byId.put(event.job(), new Job(event, added++, team, pace));
    }
  }

  /** Adds the job of a shared stage. Its time is billed to its readers. */
  Job addWithoutTeam(String id, boolean inherited) {
    Job job = new Job(new Event.JobAdded(id, "", null, inherited), added++, new Team(""), pace);
    byId.put(id, job);
    return job;
  }

  public void remove(Job job) {
    job.ended = true;
    job.team.jobs--;
    byId.remove(job.id);
    mutableRunnable.remove(job);
    mutableRepairing.remove(job);
    changed.remove(job);
    changedShared.remove(job);
  }

  public @Nullable Job find(String id) {
    return byId.get(id);
  }

  /** Finds nothing if the job has ended, or if the stage was cut by other decisions. */
  public @Nullable StageState find(StageId id) {
    Job job = byId.get(id.job());
    StageState stage = job == null ? null : job.stages.get(id.stage());
    return stage != null && stage.id.equals(id) ? stage : null;
  }

  public Collection<Job> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  public Team team(String name) {
    return teams.computeIfAbsent(name, Team::new);
  }

  public Collection<Team> teams() {
    return teams.values();
  }

  /** Call once the jobs have new ranks. */
  public void reorder() {
    List<Job> indexed = List.copyOf(runnable);
    mutableRunnable.clear();
    mutableRunnable.addAll(indexed);
  }

  public void touch(Job job) {
    if (!job.ended) {
      (job.shared == null ? changed : changedShared).add(job);
    }
  }

  /** Like {@link #touch}, for a change that may alter which splits are required. */
  public void touchLineage(Job job) {
    job.lineageStale = true;
    touch(job);
  }

  /** Takes out one of the jobs that have changed, if any has. */
  public @Nullable Job takeChanged() {
    return changed.isEmpty() ? changedShared.pollLast() : changed.removeFirst();
  }

  /** For changes that need no settling, such as tasks that have been handed out. */
  public void indexChanged() {
    while (takeChanged() instanceof Job job) {
      index(job);
    }
  }

  /** Brings the indexes up to date with the job's stages. */
  public void index(Job job) {
    job.mutableRunnable.clear();
    boolean repairs = false;
    Set<StageState> early = lookahead.tooEarly(job);
    for (StageState stage : job.stages.values()) {
      stage.isEarly = early.contains(stage);
      if (stage.runnable()) {
        job.mutableRunnable.add(stage);
        repairs |= stage.isRepair();
      }
    }
    if (repairs) {
      mutableRepairing.add(job);
    } else {
      mutableRepairing.remove(job);
    }
    if (job.runnable.isEmpty()) {
      mutableRunnable.remove(job);
    } else {
      mutableRunnable.add(job);
    }
  }
}
