package dev.daybreak.worker.control;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills the gaps of needs: from this worker's runs, then from peers.
 *
 * <p>Each holder is asked which runs it has. This worker then picks the cover, so a run that has
 * two copies is fetched once. Where each holder has only a little of a need, a second round of
 * requests would cost more than the blocks. So the blocks of runs that have no copy come along with
 * the list, and count if they fit the cover.
 */
final class Gathering {
  /** More is worth a request of its own, which wastes nothing on runs that were made twice. */
  private static final int MOST_ALONG_BYTES = 1 << 20;

  /** More of a broadcast should come through other workers that want it. */
  private static final int MOST_BROADCAST_ALONG_BYTES = 256 << 10;

  /** A request for a holder's list. It holds a reference to the file for what comes along. */
  private record Listing(Need need, Holder holder, @Nullable Blob along) {}

  private final String self;
  private final Outbox out;
  private final Blobs blobs;
  private final Map<Long, Listing> listings = new LinkedHashMap<>();
  private int turn;

  Gathering(String self, Outbox out, Blobs blobs) {
    this.self = self;
    this.out = out;
    this.blobs = blobs;
    turn = self.hashCode();
  }

  void addHolders(StageState stage, List<Peer> peers) {
    for (Peer peer : peers) {
      if (!peer.name().equals(self)) {
        stage.add(new Holder(peer));
      }
    }
    stage.news++;
    fill(stage);
  }

  void listed(Event.Listed answer) {
    Listing listing = listings.remove(answer.request());
    if (listing == null) {
      return;
    }
    Need asker = listing.need;
    Holder holder = listing.holder;
    StageState stage = asker.stage;
    if (listing.along instanceof Blob blob && blob.present && asker.isHungry()) {
      answer.sent().forEach(run -> takeIfFits(asker, run, blob));
    }
    close(listing);
    boolean heardAllBefore = stage.allHoldersHeard();
    if (stage.isCurrent(holder)) {
      if (holder.state == Holder.State.ASKED) {
        holder.answered(answer.ranges());
        stage.needs.forEach(need -> fetch(need, holder));
      } else {
        fetch(asker, holder);
      }
    }
    if (stage.allHoldersHeard() && (asker.asking.isEmpty() || !heardAllBefore)) {
      fill(stage);
    }
  }

  void listFailed(long request) {
    if (listings.remove(request) instanceof Listing listing) {
      close(listing);
      listing.holder.unreachable();
      listing.need.stage.news++;
      fill(listing.need.stage);
    }
  }

  /** Stops waiting for the listings of a peer that is gone. */
  void forget(String peer) {
    abandon(listing -> listing.holder.peer.name().equals(peer));
  }

  /** The same for a job that has been dropped. */
  void forget(JobState job) {
    abandon(listing -> listing.need.stage.job.equals(job));
  }

  private void abandon(Predicate<Listing> unwanted) {
    listings.values().stream().filter(unwanted).forEach(this::close);
    listings.values().removeIf(unwanted);
  }

  private void close(Listing listing) {
    if (listing.along != null) {
      listing.need.asking.remove(listing.holder);
      blobs.release(listing.along);
    }
  }

  void arrived(Blob blob, Set<Range> absent) {
    if (blob.source != null && !absent.isEmpty()) {
      blob.source.runs = blob.source.runs.stream().filter(run -> !absent.contains(run)).toList();
    }
    for (Need need : blob.stage.needs) {
      need.arrived(blob);
      if (!absent.isEmpty()) {
        need.remove(blob, absent::contains);
      }
    }
    if (!absent.isEmpty()) {
      blob.stage.news++;
      fill(blob.stage);
    }
  }

  /** Takes a file out of every cover. The caller then calls {@link #fill}. */
  void remove(Blob blob) {
    blob.stage.needs.forEach(need -> need.remove(blob, _ -> true));
    blob.stage.intakes.values().forEach(intake -> intake.lose(blob));
    blob.stage.news++;
  }

  void fill(StageState stage) {
    stage.needs.forEach(this::fill);
  }

  void fill(Need need) {
    if (!need.isHungry()) {
      return;
    }
    takeWhatIsHere(need);
    takeFromPeers(need);
    if (need.hasGaps() && need.asking.isEmpty() && need.stage.allHoldersHeard()) {
      boolean hadFolded = need.hasFolded();
      useWiderRuns(need);
      if (hadFolded && !need.hasFolded()) {
        fill(need);
      }
    }
  }

  private static void takeWhatIsHere(Need need) {
    need.stage.runsFrom(need.splits).forEach((run, blob) -> takeIfFits(need, run, blob));
  }

  private static void takeIfFits(Need need, Range run, Blob blob) {
    if (need.fits(run)) {
      need.add(run, blob);
    }
  }

  private void takeFromPeers(Need need) {
    // Each need starts elsewhere, so that copies share the load and no holder is everyone's first.
    List<Holder> holders = new ArrayList<>(need.stage.holders.values());
    Collections.rotate(holders, turn++);
    holders.forEach(holder -> fetch(need, holder));
    long bytesEach = need.expectedBytes / Math.clamp(holders.size(), 1, need.splits.size());
    for (Holder holder : holders) {
      if (!need.hasGaps() || holder.isHeard() || need.asking.contains(holder)) {
        continue;
      }
      if (!need.primed && bytesEach <= mostAlongBytes(need)) {
        listWithBlocks(need, holder, bytesEach);
      } else if (holder.state == Holder.State.UNASKED) {
        list(new Listing(need, holder, null), null);
      }
    }
  }

  private static int mostAlongBytes(Need need) {
    return switch (need.purpose) {
      case TASK -> MOST_ALONG_BYTES;
      case BROADCAST -> MOST_BROADCAST_ALONG_BYTES;
    };
  }

  private void listWithBlocks(Need need, Holder holder, long expectedBytes) {
    Blob blob = blobs.expect(need.stage, null, holder);
    blobs.retain(blob);
    need.asking.add(holder);
    list(
        new Listing(need, holder, blob),
        new Command.Along(
            blob.file,
            need.fromBucket,
            need.toBucket,
            need.splits,
            expectedBytes,
            mostAlongBytes(need),
            List.of()));
  }

  private void list(Listing listing, Command.@Nullable Along along) {
    listing.holder.state = Holder.State.ASKED;
    long request = out.newRequest();
    listings.put(request, listing);
    out.add(
        new Command.ListRuns(
            request, listing.holder.peer, listing.need.stage.id, listing.need.priority, along));
  }

  /** Asks one holder, in one request, for all that it has of the gaps. */
  private void fetch(Need need, Holder holder) {
    if (!need.isHungry() || need.asking.contains(holder)) {
      return;
    }
    Blob blob = null;
    List<Range> wanted = new ArrayList<>();
    for (Range run : holder.runs) {
      if (need.fits(run)) {
        blob = blob != null ? blob : blobs.expect(need.stage, null, holder);
        need.add(run, blob);
        wanted.add(run);
      }
    }
    if (blob != null) {
      request(need, holder, blob, wanted);
    }
  }

  /**
   * Where the only run that holds a gap is wider than it, gives up the parts that are in its way.
   */
  private void useWiderRuns(Need need) {
    List<Range> gaps = need.gaps();
    Set<Range> wider = new TreeSet<>();
    Stream.concat(
            need.stage.runs.keySet().stream(),
            need.stage.holders.values().stream().flatMap(holder -> holder.runs.stream()))
        .filter(run -> need.splits.contains(run) && overlapsAny(run, gaps))
        .forEach(wider::add);
    need.remove(part -> wider.stream().anyMatch(run -> run.contains(part)));
    for (Range run : wider) {
      if (need.fits(run)) {
        takeRun(need, run);
      }
    }
  }

  private void takeRun(Need need, Range run) {
    Blob own = need.stage.runs.get(run);
    if (own != null) {
      need.add(run, own);
      return;
    }
    Holder holder =
        need.stage.holders.values().stream()
            .filter(candidate -> candidate.runs.contains(run))
            .findFirst()
            .orElseThrow();
    Blob blob = blobs.expect(need.stage, null, holder);
    need.add(run, blob);
    request(need, holder, blob, List.of(run));
  }

  private void request(Need need, Holder holder, Blob blob, List<Range> runs) {
    long splits = 0;
    for (Range run : runs) {
      splits += run.size();
    }
    out.add(
        new Command.Fetch(
            blob.file,
            holder.peer,
            need.stage.id,
            need.fromBucket,
            need.toBucket,
            runs,
            need.purpose,
            need.priority,
            need.expectedBytes / need.splits.size() * splits));
  }

  private static boolean overlapsAny(Range run, List<Range> disjointInOrder) {
    int found = Collections.binarySearch(disjointInOrder, run);
    int at = found >= 0 ? found : -found - 1;
    return (at < disjointInOrder.size() && disjointInOrder.get(at).overlaps(run))
        || (at > 0 && disjointInOrder.get(at - 1).overlaps(run));
  }
}
