package dev.daybreak.coordinator;

import dev.daybreak.api.Rates;
import dev.daybreak.coordinator.disks.AllowedFolders;
import dev.daybreak.coordinator.submit.PathGuard;
import dev.daybreak.coordinator.witness.MarkFolder;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.CatalogPlace;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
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
 * @param mark the folder that holds the pool's mark; null for the one that holds the state
 * @param stateIsCurrent the operator's word that the state has not gone back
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
    @Nullable CatalogPlace catalog,
    @Nullable String mark,
    boolean stateIsCurrent) {
  private static final Pattern WHOLE_STORE = Pattern.compile("s3://[^/]+|");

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

  /** With the mark beside the state. */
  public CoordinatorConfig(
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
    this(
        name,
        dir,
        members,
        state,
        credentials,
        operatorToken,
        allowed,
        disks,
        denied,
        rates,
        catalog,
        null,
        false);
  }

  /** The URL of the pool's {@link MarkFolder}, which a copy of the state must not include. */
  public String markUrl(String pool) {
    if (mark == null && WHOLE_STORE.matcher(state).matches()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The state is all of %s, so the pool's mark cannot lie beside it. Set \"mark\" in pool.json to a folder elsewhere."
              .formatted(state));
    }
    String place = mark == null ? state.substring(0, state.lastIndexOf('/') + 1) : mark;
    if ((PathGuard.configured(place) + "/").startsWith(PathGuard.configured(state) + "/")) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "\"mark\" must lie outside the state, or a restore would take it back too.");
    }
    if (mark == null
        && members.stream().map(Member::host).distinct().count() > 1
        && isMountPoint(state)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The state is a disk of its own, so the folder beside it is not shared. Set \"mark\" in pool.json to a folder that every coordinator reaches.");
    }
    return MarkFolder.urlIn(place, state, pool);
  }

  private static boolean isMountPoint(String url) {
    try {
      return ObjectStores.isLocal(url)
          && !Files.getFileStore(Path.of(url))
              .equals(Files.getFileStore(Path.of(url.substring(0, url.lastIndexOf('/') + 1))));
    } catch (IOException _) {
      return false;
    }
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
