package dev.daybreak.cli.command;

import dev.daybreak.api.Token;
import dev.daybreak.api.client.Client;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.io.Words;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Make, list and revoke teams' tokens.")
public final class TokenCommand {
  @Command(name = "create", description = "Write a cluster.json that acts for one team only.")
  void create(
      @Parameters(paramLabel = "TEAM") String team,
      @Option(names = "--output", required = true, paramLabel = "FILE") Path output,
      @Option(
              names = "--expires-in",
              paramLabel = "TIME",
              converter = Seconds.class,
              description = "Such as 12h or 30d. By default it works until it is revoked.")
          @Nullable Double expiresInS,
      @Mixin ClusterOption cluster)
      throws IOException {
    ClusterFile own = ClusterFile.read(cluster.file());
    if (Files.exists(output) || !UserFiles.canWrite(output)) {
      throw UserFiles.invalid("--output must be a new file in a folder that you can write to.");
    }
    Client client = cluster.connect();
    String authority = null;
    if (own.authority() != null) {
      authority = output.getFileName() + ".pem";
      copyAuthority(
          cluster.file().resolveSibling(own.authority()), output.resolveSibling(authority));
    }
    Token token = client.createToken(new Token.Request(team, expiresInS));
    String secret = Objects.requireNonNull(token.secret());
    UserFiles.writePrivateJson(
        output,
        new ClusterFile(ClusterFile.VERSION, own.coordinators(), secret, authority, List.of()));
    Terminal.note(
        "Give the team "
            + output
            + (authority == null ? "." : ", and " + authority + " beside it."));
    if (!client.grants().containsKey(team)) {
      Terminal.note(
          "It reaches nothing until: daybreak team grant %s --read URL --write URL"
              .formatted(team));
    }
    Terminal.print(token.id());
  }

  private static void copyAuthority(Path from, Path to) throws IOException {
    if (!Files.exists(to)) {
      Files.copy(from, to);
    } else if (Files.mismatch(from, to) >= 0) {
      throw UserFiles.invalid(to + " is another certificate. Choose another --output.");
    }
  }

  @Command(name = "list", description = "List the tokens, without their secrets.")
  void list(@Mixin ClusterOption cluster, @Mixin JsonOption json) {
    List<Token> tokens = cluster.connect().tokens();
    json.print(
        tokens,
        () ->
            Terminal.printTable(
                List.of("ID", "TEAM", "CREATED", "EXPIRES"),
                tokens,
                token ->
                    List.of(
                        token.id(),
                        token.team(),
                        Words.time(token.createdAt()),
                        Words.time(token.expiresAt()))));
  }

  @Command(name = "revoke", description = "Stop a token from working.")
  void revoke(@Parameters(paramLabel = "ID") String id, @Mixin ClusterOption cluster) {
    cluster.connect().revokeToken(id);
  }
}
