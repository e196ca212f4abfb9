package dev.daybreak.coordinator;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to run one coordinator. The same configuration is right whether {@code dir} is intact, empty
 * or an old copy.
 *
 * @param name which of the members this is
 * @param state the folder in the store where the cluster keeps its own records
 * @param nodeSecret shared by all nodes, which prove to each other that they have it
 * @param allowed the local folders that jobs may read and write
 * @param denied folders, local or in the store, that they may not, besides dir and state
 * @param tls a folder of credentials, which is required off loopback
 */
public record CoordinatorConfig(
    String name,
    Path dir,
    List<Member> members,
    String state,
    String nodeSecret,
    String operatorToken,
    List<String> allowed,
    List<String> denied,
    @Nullable Path tls) {

  /** One coordinator's addresses. It listens on these only. */
  public record Member(String name, String host, int raftPort, int workerPort, int httpPort) {}

  public CoordinatorConfig {
    List<String> names = members.stream().map(Member::name).toList();
    if (!names.contains(name) || Set.copyOf(names).size() < names.size()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The coordinators %s must have different names, and one must be %s."
              .formatted(names, name));
    }
  }

  public Member self() {
    return members.stream().filter(member -> member.name.equals(name)).findAny().orElseThrow();
  }

  /** Where a member serves the API. */
  public String url(Member member) {
    return "%s://%s:%d".formatted(tls == null ? "http" : "https", member.host, member.httpPort);
  }

  /** Leaves out the secrets. */
  @Override
  public String toString() {
    return "coordinator " + name;
  }
}
