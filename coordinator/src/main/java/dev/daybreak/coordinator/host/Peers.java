package dev.daybreak.coordinator.host;

import dev.daybreak.api.Health;
import dev.daybreak.api.Identity;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.coordinator.witness.RestoreRule.Folder;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.wire.TlsFiles;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the other coordinators what only they know. */
public final class Peers {
  private final @Nullable TlsFiles tls;

  public Peers(@Nullable TlsFiles tls) {
    this.tls = tls;
  }

  /** A follower that has links to more workers than this, if any has. It may take seconds. */
  Optional<String> withMoreThan(int workers, List<Member> followers) {
    return followers.stream()
        .filter(member -> workersOf(member) > workers)
        .map(Member::name)
        .findFirst();
  }

  /** By name, what those that answer say of their folders. It may take seconds. */
  Map<String, Folder> foldersOf(List<Member> others) {
    return others.stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.max(1, others.size()),
                member -> folderOf(member).map(folder -> Map.entry(member.name(), folder))))
        .flatMap(Optional::stream)
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private Optional<Folder> folderOf(Member member) {
    try {
      Health health = clientOf(member, "").health();
      return Stream.of(Folder.values())
          .filter(
              folder ->
                  health.leading()
                      ? folder == Folder.SERVING
                      : nameOf(folder).equals(health.folder()))
          .filter(_ -> health.name().equals(member.name()))
          .findAny();
    } catch (UnreachableException | RefusedException _) {
      return Optional.empty();
    }
  }

  static String nameOf(Folder folder) {
    return folder.name().toLowerCase(Locale.ROOT);
  }

  /** The most workers that any of them has links to. It may take seconds. */
  int mostWorkersOf(List<Member> others) {
    return others.stream()
        .gather(Gatherers.mapConcurrent(Math.max(1, others.size()), this::workersOf))
        .reduce(0, Math::max);
  }

  private int workersOf(Member member) {
    try {
      return clientOf(member, "").health().workers();
    } catch (UnreachableException | RefusedException _) {
      return 0;
    }
  }

  /** Whom a token stands for, by the leader's word. */
  public Identity identify(Member leader, String token) {
    try {
      return clientOf(leader, token).identity();
    } catch (UnreachableException _) {
      throw new NotLeading();
    } catch (RefusedException e) {
      throw new JobException(ErrorCode.UNAUTHENTICATED, String.valueOf(e.getMessage()), e);
    }
  }

  private Client clientOf(Member member, String token) {
    List<String> urls = List.of(member.url(tls != null));
    return new Client(urls, token, tls == null ? null : tls.authority(), Duration.ZERO);
  }
}
