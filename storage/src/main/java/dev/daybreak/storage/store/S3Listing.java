package dev.daybreak.storage.store;

import dev.daybreak.storage.store.StoreException.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Lists the keys with one prefix, many pages at a time.
 *
 * <p>A page tells only where the next begins. So after each, the rest of its range of keys is cut
 * at the characters in which keys have been seen to differ, and the pieces are listed side by side.
 *
 * <p>Invariant: the ranges always add up to every key, wherever they are cut. That needs a store
 * that lists in order, so one that is seen not to is listed from the start, a page at a time.
 */
final class S3Listing {
  private static final int AT_ONCE = 32;

  /** Few tables have more, and for those that do not, cutting would only add calls. */
  private static final int PAGES_BEFORE_CUTTING = 3;

  private static final int OBJECT_BYTES = 300;
  private static final long PAGE_BYTES = 1 << 20;

  /** Fetches the page that follows a key, or else the page that a token stands for. */
  interface Pages {
    Page next(@Nullable String afterKey, @Nullable String token);
  }

  /** The last page has no token. */
  record Page(List<S3Object> objects, @Nullable String token) {}

  /** The keys above {@code after} and up to {@code upTo}. Null is no bound. */
  private record Range(@Nullable String after, @Nullable String upTo, @Nullable String token) {}

  private record Listed(Range range, Page page) {}

  private final Pages pages;
  private final int limit;
  private final NavigableMap<String, S3Object> found = new TreeMap<>();
  private final NavigableSet<Integer> placesThatDiffer = new TreeSet<>();
  private final HeapBudget.Share room = HeapBudget.current();
  private int pagesRead;
  private long roomBytes;

  private S3Listing(Pages pages, int limit) {
    this.pages = pages;
    this.limit = limit;
  }

  /** Up to {@code limit} objects, sorted by key, without those that only mark a folder. */
  static List<S3Object> of(Pages pages, int limit) {
    var listing = new S3Listing(pages, limit);
    try {
      listing.reserve(PAGE_BYTES);
      listing.readAll();
    } finally {
      listing.room.give(listing.roomBytes);
    }
    return listing.found.values().stream().limit(limit).toList();
  }

  /** For the SDK's objects, which go when the listing ends. */
  private void reserve(long bytes) {
    room.take(bytes);
    roomBytes += bytes;
  }

  private void readAll() {
    Page page = null;
    boolean ordered = true;
    do {
      page = pages.next(null, page == null ? null : page.token());
      ordered &= isInOrder(found.isEmpty() ? null : found.lastKey(), page);
      take(page);
      if (ordered && pagesRead == PAGES_BEFORE_CUTTING && readInRanges(page)) {
        return;
      }
    } while (page.token() != null && found.size() < limit);
  }

  /** Reads what follows a page, and says whether the store kept its order. */
  private boolean readInRanges(Page first) {
    reserve(AT_ONCE * PAGE_BYTES);
    ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE, Thread.ofVirtual().factory());
    try {
      var done = new ExecutorCompletionService<Listed>(threads);
      var listed = new Listed(new Range(null, null, null), first);
      for (int out = 0; found.size() < limit; out--) {
        for (Range range : rest(listed.range(), listed.page())) {
          var _ =
              done.submit(
                  () ->
                      new Listed(
                          range,
                          pages.next(range.token() == null ? range.after() : null, range.token())));
          out++;
        }
        if (out == 0) {
          break;
        }
        listed = done.take().get();
        if (!isInOrder(listed.range().after(), listed.page())) {
          return false;
        }
        take(listed.page());
      }
      return true;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof StoreException failure && failure.kind() == Kind.REFUSED) {
        // S3's directory buckets take no key to start after.
        return false;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreException(Kind.TRY_AGAIN, "The listing was interrupted.", e);
    } finally {
      threads.shutdownNow();
    }
  }

  private void take(Page page) {
    pagesRead++;
    reserve((long) OBJECT_BYTES * page.objects().size());
    room.take(page.objects().stream().mapToLong(object -> HeapBudget.ofName(object.key())).sum());
    for (S3Object object : page.objects()) {
      if (!object.key().endsWith("/")) {
        found.put(object.key(), object);
      }
    }
  }

  private List<Range> rest(Range range, Page page) {
    if (page.token() == null) {
      return List.of();
    }
    if (page.objects().isEmpty()) {
      return List.of(new Range(range.after(), range.upTo(), page.token()));
    }
    String first = page.objects().getFirst().key();
    String last = page.objects().getLast().key();
    if (range.after() != null) {
      placesThatDiffer.add(sharedLength(range.after(), first));
    }
    if (range.upTo() != null && last.compareTo(range.upTo()) >= 0) {
      return List.of();
    }
    int shared = sharedLength(first, last);
    placesThatDiffer.add(shared);
    List<Range> ranges = new ArrayList<>();
    var next = new Range(last, range.upTo(), page.token());
    // Each cut passes over all keys that begin as the last one does, up to a place.
    var places = new TreeSet<>(placesThatDiffer.headSet(shared));
    places.add(shared - 1);
    for (int place : places.reversed()) {
      String cut = cutAt(last, place);
      if (cut != null && (range.upTo() == null || cut.compareTo(range.upTo()) < 0)) {
        ranges.add(new Range(next.after(), cut, next.token()));
        next = new Range(cut, range.upTo(), null);
      }
    }
    ranges.add(next);
    return ranges;
  }

  /** Only of characters that any key compares with alike in Java's order and in UTF-8's. */
  private static @Nullable String cutAt(String key, int place) {
    boolean plain =
        place >= 0
            && key.charAt(place) >= '0'
            && key.charAt(place) <= 'z'
            && key.chars().limit(place).allMatch(c -> c < Character.MIN_SURROGATE);
    return plain ? key.substring(0, place) + (char) (key.charAt(place) + 1) : null;
  }

  private static int sharedLength(String a, String b) {
    int differs = Arrays.mismatch(a.toCharArray(), b.toCharArray());
    return differs < 0 ? a.length() : differs;
  }

  private static boolean isInOrder(@Nullable String after, Page page) {
    String before = after;
    for (S3Object object : page.objects()) {
      if (before != null && before.compareTo(object.key()) >= 0) {
        return false;
      }
      before = object.key();
    }
    return true;
  }
}
