package dev.daybreak.coordinator.witness;

import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * One Raft group in the life of a cluster. A new one begins whenever a member's disk cannot be
 * trusted, or the members change. Its members all start from the state that was last witnessed.
 *
 * @param group tells this generation from that of any other cluster
 * @param foundedAt the number of its first testimony
 */
public record Generation(int number, UUID group, long foundedAt, List<Member> members) {
  /** Orders all leaders of all generations. Workers obey the highest that they have heard of. */
  public long epoch(long term) {
    return ((long) number << Integer.SIZE) + term;
  }

  /** The number of the generation that an epoch is in. */
  public static int numberOf(long epoch) {
    return (int) (epoch >> Integer.SIZE);
  }

  /** Whether these are its members, in any order. */
  public boolean has(List<Member> all) {
    return Set.copyOf(all).equals(Set.copyOf(members));
  }
}
