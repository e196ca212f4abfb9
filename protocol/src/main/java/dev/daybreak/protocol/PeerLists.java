package dev.daybreak.protocol;

import dev.daybreak.protocol.ToWorker.Numbered;
import dev.daybreak.protocol.ToWorker.TakeIn;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the messages that list much of the pool, to much of the pool, into {@link Numbered} ones
 * and back. A number takes two or three bytes, and a {@link Peer} about forty.
 */
public final class PeerLists {
  private static final long[] NO_BYTES = {};

  private PeerLists() {}

  /** Null for a message that has no such list. */
  public static @Nullable Numbered numbered(ToWorker message, ToIntFunction<Peer> numberOf) {
    return switch (message) {
      case ToWorker.Holders(StageId stage, List<Peer> holders) ->
          new Numbered(
              new ToWorker.Holders(stage, List.of()),
              holders.stream().mapToInt(numberOf).toArray(),
              NO_BYTES);
      case ToWorker.Peers(List<Peer> workers) ->
          new Numbered(
              new ToWorker.Peers(List.of()),
              workers.stream().mapToInt(numberOf).toArray(),
              NO_BYTES);
      case TakeIn(StageId stage, int priority, List<TakeIn.Offer> offers) ->
          new Numbered(
              new TakeIn(stage, priority, List.of()),
              offers.stream().map(TakeIn.Offer::holder).mapToInt(numberOf).toArray(),
              offers.stream().mapToLong(TakeIn.Offer::bytes).toArray());
      default -> null;
    };
  }

  public static ToWorker named(Numbered message, IntFunction<Peer> peerOf) {
    List<Peer> peers = Arrays.stream(message.peers()).mapToObj(peerOf).toList();
    return switch (message.bare()) {
      case ToWorker.Holders(StageId stage, _) -> new ToWorker.Holders(stage, peers);
      case ToWorker.Peers _ -> new ToWorker.Peers(peers);
      case TakeIn(StageId stage, int priority, _) ->
          new TakeIn(
              stage,
              priority,
              IntStream.range(0, peers.size())
                  .mapToObj(i -> new TakeIn.Offer(peers.get(i), message.bytes()[i]))
                  .toList());
      default -> throw new IllegalArgumentException("It lists no peers: " + message.bare());
    };
  }
}
