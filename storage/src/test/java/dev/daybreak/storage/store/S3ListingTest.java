package dev.daybreak.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.services.s3.model.S3Object;

class S3ListingTest {
  private static final Comparator<String> UTF8_ORDER =
      (a, b) -> Arrays.compareUnsigned(a.getBytes(UTF_8), b.getBytes(UTF_8));

  private final AtomicInteger calls = new AtomicInteger();

  private final AtomicInteger rangesBegun = new AtomicInteger();

  private S3Listing.Pages store(List<String> keys, int pageSize, boolean takesStart) {
    return (after, token) -> {
      calls.incrementAndGet();
      int from = token == null ? 0 : Integer.parseInt(token);
      if (after != null && takesStart) {
        rangesBegun.incrementAndGet();
        int found = Collections.binarySearch(keys, after, UTF8_ORDER);
        from = found < 0 ? -found - 1 : found + 1;
      }
      int to = Math.min(keys.size(), from + pageSize);
      return new S3Listing.Page(
          keys.subList(from, to).stream().map(key -> S3Object.builder().key(key).build()).toList(),
          to < keys.size() ? String.valueOf(to) : null);
    };
  }

  private static List<String> listed(S3Listing.Pages pages, int limit) {
    return S3Listing.of(pages, limit).stream().map(S3Object::key).toList();
  }

  @Test
  void aListingStopsAtThePageThatItHasNoRoomFor() {
    List<String> keys = IntStream.range(0, 3000).mapToObj(n -> "k".repeat(1000) + n).toList();
    var room = new HeapBudget(1 << 20, 2 << 20);
    assertThatThrownBy(() -> room.keeping("a", () -> listed(store(keys, 1000, true), 3000)))
        .hasMessageContaining("need over 2 MiB");
    assertThat(calls).hasValue(1);
  }

  @Test
  void everyKeyIsListedOnceWhateverTheKeysAndTheStoresOrder() {
    List<String> pieces =
        List.of("0", "1", "9", ":", "a", "z", "{", "/", "-", " ", "é", "\uFF5E", "😀");
    for (int seed = 0; seed < 400; seed++) {
      var random = new Random(seed);
      int kinds = 2 + random.nextInt(pieces.size() - 1);
      var keys = new TreeSet<>(UTF8_ORDER);
      for (int i = random.nextInt(600); i > 0; i--) {
        keys.add(
            "t/"
                + random
                    .ints(1 + random.nextInt(6), 0, kinds)
                    .mapToObj(pieces::get)
                    .collect(joining()));
      }
      List<String> stored = new ArrayList<>(keys);
      if (seed % 10 == 0) {
        Collections.shuffle(stored, random);
      }
      assertThat(listed(store(stored, 5 + random.nextInt(20), seed % 5 != 0), Integer.MAX_VALUE))
          .as("seed %d", seed)
          .isEqualTo(keys.stream().filter(key -> !key.endsWith("/")).sorted().toList());
    }
  }

  static Stream<Named<IntFunction<String>>> layouts() {
    return Stream.of(
        Named.of("numbered", i -> "t/part-%08d.parquet".formatted(i)),
        Named.of(
            "random", i -> "t/" + new UUID(new SplittableRandom(i).nextLong(), i) + ".parquet"),
        Named.of(
            "by day",
            i -> "t/day=%s/part-%05d.parquet".formatted(LocalDate.ofEpochDay(i / 300), i % 300)),
        Named.of(
            "large folders", i -> "t/shard=%d/part-%05d.parquet".formatted(i / 7000, i % 7000)));
  }

  @ParameterizedTest
  @MethodSource("layouts")
  void aLargeTableIsListedManyPagesAtATimeWithFewSpareCalls(IntFunction<String> name) {
    List<String> keys = IntStream.range(0, 450_000).mapToObj(name).sorted().toList();
    S3Listing.Pages store = store(keys, 1000, true);
    assertThat(listed(store, Integer.MAX_VALUE).equals(keys)).isTrue();
    assertThat(rangesBegun).hasValueGreaterThan(10);
    assertThat(calls).hasValueLessThan(3 * 450);
    assertThat(listed(store, 10_001)).hasSize(10_001);
  }
}
