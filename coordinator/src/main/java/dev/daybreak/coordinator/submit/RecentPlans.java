package dev.daybreak.coordinator.submit;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import dev.daybreak.coordinator.leader.UnloggedPlans;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.store.HeapBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/** The plans that this process has begun or made of late. Thread-safe. */
final class RecentPlans implements UnloggedPlans {

  /**
   * One try to plan.
   *
   * @param passedOver the folders whose files may have been deleted without waiting for it. A
   *     second try is always waited for
   */
  private record Try(boolean first, CompletableFuture<Boolean> done, List<String> passedOver) {}

  private final Set<Try> underWay = Sets.newIdentityHashSet();
  private final Cache<Query, Boolean> made =
      CacheBuilder.newBuilder().weakKeys().expireAfterWrite(LONGEST_WAIT).build();
  private final Cache<String, Blob> kept;

  /** For each open watch, all that has been in {@link #kept} since it began. */
  private final Set<Map<String, Blob>> watched = Sets.newIdentityHashSet();

  RecentPlans() {
    this(Ticker.systemTicker());
  }

  RecentPlans(Ticker clock) {
    kept = CacheBuilder.newBuilder().ticker(clock).expireAfterWrite(REMEMBERED).build();
  }

  @Override
  public <T> T planning(Supplier<T> work, Function<T, List<Query>> plans) {
    return HeapBudget.tentatively(() -> tryOnce(true, work, plans))
        .or(() -> tryOnce(false, work, plans))
        .orElseThrow();
  }

  /** Empty if a deletion may have spoilt it. */
  private <T> Optional<T> tryOnce(boolean first, Supplier<T> work, Function<T, List<Query>> plans) {
    var own = new Try(first, new CompletableFuture<>(), new ArrayList<>());
    synchronized (this) {
      underWay.add(own);
    }
    try {
      T result = work.get();
      List<Query> queries = plans.apply(result);
      queries.forEach(query -> made.put(query, true));
      end(own);
      if (own.passedOver.stream()
          .distinct()
          .allMatch(folder -> TableNeeds.of(queries.stream(), folder).equals(TableNeeds.NONE))) {
        return Optional.of(result);
      }
      made.invalidateAll(queries);
    } catch (RuntimeException e) {
      end(own);
      // The deletion may have taken a file that it was about to read.
      if (own.passedOver.isEmpty()
          || (e instanceof JobException failure && failure.code() == ErrorCode.STORE_UNAVAILABLE)) {
        throw e;
      }
    } finally {
      end(own);
    }
    return Optional.empty();
  }

  private synchronized void end(Try planning) {
    underWay.remove(planning);
    planning.done.complete(true);
  }

  /** Gives those that must still be waited for. */
  private synchronized List<Try> passOver(List<Try> begun, String folder) {
    begun.stream()
        .filter(each -> each.first && underWay.contains(each))
        .forEach(each -> each.passedOver.add(folder));
    return begun.stream().filter(each -> !each.first).toList();
  }

  private static boolean endWithin(List<Try> tries, Duration patience) {
    try {
      CompletableFuture.allOf(tries.stream().map(Try::done).toArray(CompletableFuture<?>[]::new))
          .get(patience.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      return false;
    }
  }

  @Override
  public synchronized void kept(String job, Query query, Blob blob) {
    kept.put(job, blob);
    watched.forEach(plans -> plans.put(job, blob));
    made.invalidate(query);
  }

  @Override
  public void handedOn(List<Query> queries) {
    made.invalidateAll(queries);
  }

  @Override
  public synchronized Watch watch() {
    Map<String, Blob> plans = new ConcurrentHashMap<>(kept.asMap());
    watched.add(plans);
    return new Watch() {
      @Override
      public Seen await(String folder, Duration patience) {
        return new Seen(RecentPlans.this.await(folder, patience).made(), Map.copyOf(plans));
      }

      @Override
      public void close() {
        synchronized (RecentPlans.this) {
          watched.remove(plans);
        }
      }
    };
  }

  @Override
  public Seen await(String folder, Duration patience) {
    List<Try> begun;
    synchronized (this) {
      begun = List.copyOf(underWay);
    }
    if (!endWithin(begun, BRIEF_WAIT) && !endWithin(passOver(begun, folder), patience)) {
      throw new JobException(
          ErrorCode.STORE_UNAVAILABLE,
          "It deletes no file while a job that may need it is being planned.");
    }
    // In the order in which a plan passes through them.
    return new Seen(List.copyOf(made.asMap().keySet()), Map.copyOf(kept.asMap()));
  }
}
