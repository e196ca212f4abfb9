package dev.daybreak.coordinator.submit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.daybreak.coordinator.leader.UnloggedPlans;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  private final Set<CompletableFuture<Boolean>> underWay = ConcurrentHashMap.newKeySet();
  private final Cache<Query, Boolean> made =
      CacheBuilder.newBuilder().weakKeys().expireAfterWrite(LONGEST_WAIT).build();
  private final Cache<String, Blob> kept =
      CacheBuilder.newBuilder().expireAfterWrite(REMEMBERED).build();

  @Override
  public <T> T planning(Supplier<T> work, Function<T, List<Query>> plans) {
    var done = new CompletableFuture<Boolean>();
    underWay.add(done);
    try {
      T result = work.get();
      plans.apply(result).forEach(query -> made.put(query, true));
      return result;
    } finally {
      underWay.remove(done);
      done.complete(true);
    }
  }

  @Override
  public void kept(String job, Query query, Blob blob) {
    kept.put(job, blob);
    made.invalidate(query);
  }

  @Override
  public Seen await(Duration patience) {
    try {
      CompletableFuture.allOf(underWay.toArray(CompletableFuture<?>[]::new))
          .get(patience.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw new JobException(
          ErrorCode.STORE_UNAVAILABLE,
          "No file is deleted yet, for the sake of jobs that are being planned.",
          e);
    }
    // In the order in which a plan passes through them.
    return new Seen(List.copyOf(made.asMap().keySet()), Map.copyOf(kept.asMap()));
  }
}
