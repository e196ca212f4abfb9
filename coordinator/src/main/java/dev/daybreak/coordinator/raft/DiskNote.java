package dev.daybreak.coordinator.raft;

import dev.daybreak.coordinator.witness.Member;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator remembers beside its log. Disks of 0.1.0 and 0.2.0 have none.
 *
 * @param name of the coordinator whose folder it is
 * @param configured the list of coordinators that it last acted on
 * @param group of the generation that it last joined
 * @param witnessed a version of the job log that it knows the witness has held
 * @param incarnation the name of the one that it last joined; null for the first
 */
public record DiskNote(
    String name,
    List<Member> configured,
    UUID group,
    long witnessed,
    @Nullable String incarnation) {
  public boolean lists(List<Member> members) {
    return Set.copyOf(configured).equals(Set.copyOf(members));
  }
}
