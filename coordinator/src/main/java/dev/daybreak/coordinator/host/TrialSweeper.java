package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.storage.store.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Aborts the uploads of other coordinators that died during their start-up trial of the store. */
public final class TrialSweeper {
  private final ObjectStore store;
  private final List<String> urls;
  private Set<String> seenBefore = Set.of();

  public TrialSweeper(ObjectStore store, String state, List<Member> others) {
    this.store = store;
    urls = others.stream().map(member -> state + "/" + nameOfTrial(state, member)).toList();
  }

  public static String nameOfTrial(String state, Member member) {
    return ".daybreak-trial-%s-%x".formatted(member.name(), Objects.hash(state, member));
  }

  /** It spares an upload at first sight, since its trial may still be running. */
  public void sweep() {
    Set<String> seen = new HashSet<>();
    for (String url : urls) {
      for (String id : store.listUploads(url)) {
        seen.add(id);
        if (seenBefore.contains(id)) {
          store.abortUpload(url, id);
        }
      }
    }
    seenBefore = seen;
  }
}
