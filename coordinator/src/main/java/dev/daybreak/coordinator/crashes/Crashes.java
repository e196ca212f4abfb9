package dev.daybreak.coordinator.crashes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What was under way at the pool's recent crashes. A node that starts after one adds it to the
 * state store, where each new leader reads them all.
 *
 * <p>A new leader begins all unfinished work again, so the same neighbours would be there at every
 * crash. Work that has been at two is therefore run alone, and is blamed only for a crash at which
 * no other was under way.
 */
public final class Crashes implements CrashGuard {
  private static final Logger LOG = LoggerFactory.getLogger(Crashes.class);

  /** After this, work gets another chance, as it should once the heap has been raised. */
  private static final Duration REMEMBERED = Duration.ofHours(1);

  private static final String ALONE = "-alone";
  private static final int MAX_DOUBLINGS = 8;

  private record Crash(long atMillis, Set<String> marks) {}

  private final WorkMarks marks;
  private final ObjectStore store;
  private final StateFolder state;
  private final InstantSource clock;
  private final Duration firstPatience;
  private final Isolation isolation = new Isolation();
  private volatile List<Crash> known = List.of();

  /** This node's last crash, while the store lacks it. */
  private List<String> unshared;

  public Crashes(WorkMarks marks, ObjectStore store, StateFolder state, InstantSource clock)
      throws IOException {
    this(marks, store, state, clock, Duration.ofSeconds(5));
  }

  /** The patience of {@link Isolation#alone} doubles with each crash that has proved nothing. */
  Crashes(
      WorkMarks marks,
      ObjectStore store,
      StateFolder state,
      InstantSource clock,
      Duration firstPatience)
      throws IOException {
    this.firstPatience = firstPatience;
    this.marks = marks;
    this.store = store;
    this.state = state;
    this.clock = clock;
    unshared = marks.ofCrash();
    marks.forgetCrash();
  }

  /** Tells the other nodes of this one's last crash, if the store is in reach. */
  public synchronized void share() {
    if (!unshared.isEmpty()) {
      String url = folder() + clock.millis() + "_" + UUID.randomUUID();
      byte[] lines = String.join("\n", unshared).getBytes(UTF_8);
      try {
        var _ = state.call(() -> store.put(url, lines, Condition.ALWAYS));
        unshared = List.of();
      } catch (StoreException e) {
        LOG.warn("Cannot record the last crash: {}", e.getMessage());
      }
    }
  }

  @Override
  public synchronized void read() {
    share();
    try {
      known = state.call(this::stored);
    } catch (StoreException e) {
      LOG.warn("Cannot read the record of crashes: {}", e.getMessage());
    }
  }

  private List<Crash> stored() {
    List<Crash> crashes = new ArrayList<>();
    for (ObjectInfo object : store.list(folder(), Integer.MAX_VALUE)) {
      String name = object.url().substring(object.url().lastIndexOf('/') + 1);
      if (!name.matches("\\d{1,18}_.*")) {
        continue;
      }
      long at = Long.parseLong(name.substring(0, name.indexOf('_')));
      if (isRecent(at)) {
        store
            .get(object.url())
            .map(content -> Set.copyOf(new String(content.bytes(), UTF_8).lines().toList()))
            .ifPresent(lines -> crashes.add(new Crash(at, lines)));
      } else {
        store.delete(object.url());
      }
    }
    return crashes;
  }

  private boolean isRecent(long atMillis) {
    return clock.millis() - atMillis < REMEMBERED.toMillis();
  }

  private String folder() {
    return state.url() + "/crashes/";
  }

  @Override
  public <T> T run(String subject, Supplier<T> work, Supplier<T> ifBlamed) {
    String mark = Stored.digest(subject);
    long asSuspect = countOf(mark) - (MAX_CRASHES - 1);
    if (asSuspect < 0) {
      return isolation.amongOthers(() -> marks.during(mark, work));
    }
    if (isBlamed(mark, Set.of(mark + ALONE)::equals)) {
      return ifBlamed.get();
    }
    Duration patience = firstPatience.multipliedBy(1L << Math.min(asSuspect, MAX_DOUBLINGS));
    return isolation.alone(patience, () -> marks.during(mark + ALONE, work));
  }

  @Override
  public <T> T runAlone(String subject, Supplier<T> work, Supplier<T> ifBlamed) {
    String mark = Stored.digest(subject);
    return isBlamed(mark, present -> present.contains(mark + ALONE))
        ? ifBlamed.get()
        : marks.during(mark + ALONE, work);
  }

  private boolean isBlamed(String mark, Predicate<Set<String>> proves) {
    return countOf(mark) >= MAX_CRASHES && known.stream().map(Crash::marks).anyMatch(proves);
  }

  private long countOf(String mark) {
    return known.stream()
        .filter(crash -> isRecent(crash.atMillis()))
        .filter(crash -> crash.marks().contains(mark) || crash.marks().contains(mark + ALONE))
        .count();
  }
}
