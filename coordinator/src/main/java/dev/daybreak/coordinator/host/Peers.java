package dev.daybreak.coordinator.host;

import dev.daybreak.api.Health;
import dev.daybreak.api.Identity;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.wire.TlsFiles;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

  /** Whether any has run in the pool since before this version of its log. It may take seconds. */
  boolean anyRanBefore(long version, List<Member> others) {
    var any = new CompletableFuture<Boolean>();
    var asked =
        others.stream()
            .map(
                member ->
                    CompletableFuture.runAsync(
                        () -> {
                          if (ranBefore(version, member)) {
                            any.complete(true);
                          }
                        },
                        Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(asked).whenComplete((_, _) -> any.complete(false));
    return any.join();
  }

  private boolean ranBefore(long version, Member member) {
    try {
      Health health = clientOf(member, "").health();
      return health.leader() != null
          && health.name().equals(member.name())
          && health.versionAtStart() < version;
    } catch (UnreachableException | RefusedException _) {
      return false;
    }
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
