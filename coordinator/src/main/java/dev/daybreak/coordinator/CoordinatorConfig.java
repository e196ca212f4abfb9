package dev.daybreak.coordinator;

import dev.daybreak.api.Rates;
import dev.daybreak.coordinator.disks.AllowedFolders;
import dev.daybreak.coordinator.submit.PathGuard;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.CatalogPlace;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How to run one coordinator. The same configuration is right whether {@code dir} is intact, empty
 * or an old copy.
 *
 * @param name which of the members this is
 * @param state the folder in the store where the cluster keeps its own records
 * @param credentials the folder that {@link NodeCredentials#create} wrote
 * @param allowed the local folders that jobs may read and write
 * @param disks the id of the disk that belongs in each of those
 * @param denied folders and files, local or in the store, that they may not, besides those above
 */
public record CoordinatorConfig(
    String name,
    Path dir,
    List<Member> members,
    String state,
    Path credentials,
    String operatorToken,
    List<String> allowed,
    Map<String, String> disks,
    List<String> denied,
    Rates rates,
    @Nullable CatalogPlace catalog) {

  public CoordinatorConfig {
    List<String> names = members.stream().map(Member::name).toList();
    if (!names.contains(name) || Set.copyOf(names).size() < names.size()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The coordinators %s must have different names, and one must be %s."
              .formatted(names, name));
    }
    denied.forEach(PathGuard::checkDenied);
    state = state.replaceFirst("/+$", "");
  }

  public Member self() {
    return members.stream().filter(member -> member.name().equals(name)).findAny().orElseThrow();
  }

  AllowedFolders allowedFolders(PathGuard guard) {
    List<Path> real = guard.allowed().stream().map(Path::of).toList();
    Map<Path, String> ids = new HashMap<>();
    for (int i = 0; i < real.size(); i++) {
      if (disks.get(allowed.get(i)) instanceof String id) {
        ids.put(real.get(i), id);
      }
    }
    return new AllowedFolders(real, ids);
  }

  PathGuard guard() {
    Stream<String> own =
        Stream.concat(
            Stream.of(state, dir.toString(), credentials.toString()),
            Stream.ofNullable(catalog).flatMap(CatalogPlace::secretFiles));
    return new PathGuard(allowed, Stream.concat(denied.stream(), own).toList());
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return "coordinator " + name;
  }
}
