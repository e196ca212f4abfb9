package dev.daybreak.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * What proves that a node belongs to a cluster: a shared secret and, off loopback, a certificate.
 * They are kept in one folder, which every node gets a copy of.
 */
public final class NodeCredentials {
  private static final String SECRET_FILE = "cluster.secret";
  private static final int SECRET_BYTES = 32;
  private static final String HMAC = "HmacSHA256";

  private final SecretKeySpec secret;
  private final @Nullable TlsFiles tls;

  private NodeCredentials(byte[] secret, @Nullable TlsFiles tls) {
    this.secret = new SecretKeySpec(secret, HMAC);
    this.tls = tls;
  }

  /** New credentials for loopback, in memory only. */
  public static NodeCredentials generate() {
    return new NodeCredentials(newSecret(), null);
  }

  /**
   * Writes the credentials of a new cluster, readable by their owner only. It overwrites nothing.
   *
   * @param hosts the names or addresses by which coordinators are reached. If there are none, no
   *     certificate is made, and the credentials work on loopback only
   */
  public static NodeCredentials create(Path folder, List<String> hosts) {
    try {
      TlsFiles tls = TlsFiles.in(Files.createDirectories(folder));
      for (Path file :
          List.of(folder.resolve(SECRET_FILE), tls.authority(), tls.certificate(), tls.key())) {
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
          throw new FileAlreadyExistsException(file.toString());
        }
      }
      writePrivate(folder.resolve(SECRET_FILE), HexFormat.of().formatHex(newSecret()) + "\n");
      if (!hosts.isEmpty()) {
        Certificates.write(tls, hosts);
      }
    } catch (FileAlreadyExistsException e) {
      throw invalid(
          "%s exists, and credentials are never replaced. Choose a new folder for a new pool."
              .formatted(e.getFile()));
    } catch (IOException e) {
      throw invalid("Cannot write credentials: %s. Choose a new, writable folder.".formatted(e));
    }
    return load(folder);
  }

  /** Reads a folder that {@link #create} wrote. */
  public static NodeCredentials load(Path folder) {
    Path file = folder.resolve(SECRET_FILE);
    byte[] secret;
    try {
      secret = HexFormat.of().parseHex(Files.readString(file).strip());
    } catch (IOException e) {
      throw invalid(
          "Cannot read %s. Copy the cluster's credentials folder here, readable by this user. For a new pool, 'daybreak credentials' makes it."
              .formatted(file));
    } catch (IllegalArgumentException notHex) {
      secret = new byte[0]; // That exception's message would quote the secret.
    }
    if (secret.length != SECRET_BYTES) {
      throw invalid("%s is damaged. Copy the cluster's credentials folder again.".formatted(file));
    }
    TlsFiles tls = TlsFiles.in(folder);
    return new NodeCredentials(secret, Files.exists(tls.certificate()) ? tls : null);
  }

  /** Null if these credentials are for loopback only. */
  public @Nullable TlsFiles tls() {
    return tls;
  }

  /** Names the cluster, and reveals nothing of the secret. */
  public String clusterId() {
    return derive("cluster id").substring(0, 16);
  }

  /** A secret for another purpose, in hexadecimal: the same on every node of this cluster. */
  public String derive(String purpose) {
    return HexFormat.of().formatHex(sign("derive:".getBytes(UTF_8), purpose.getBytes(UTF_8)));
  }

  /** Refuses a coordinator's host at which clients and other coordinators would not trust it. */
  public void requireCertificateFor(String host) {
    try {
      if (tls != null && !Certificates.covers(tls.certificate(), host)) {
        throw invalid(
            "The pool's certificate does not name %s, so no coordinator can run there. Use a host that it names, or make new credentials for every node."
                .formatted(host));
      }
    } catch (IOException e) {
      throw invalid(
          "Cannot read the pool's certificate: %s. Copy its credentials folder again."
              .formatted(e.getMessage()));
    }
  }

  /** Refuses an address to listen on or connect to that is off loopback, unless there is TLS. */
  public void requireTlsOffLoopback(InetSocketAddress address) {
    InetAddress resolved = address.getAddress();
    if (tls == null && resolved != null && !resolved.isLoopbackAddress()) {
      throw invalid(
          """
          %s is not a loopback address, so it needs TLS, and these credentials have no certificate.
          Make credentials that name the coordinators' hosts, and give them to every node."""
              .formatted(address.getHostString()));
    }
  }

  byte[] sign(byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(secret);
      for (byte[] part : parts) {
        mac.update(part);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has " + HMAC, e);
    }
  }

  static void writePrivate(Path file, String text) throws IOException {
    var ownerOnly = PosixFilePermissions.fromString("rw-------");
    Files.writeString(
        Files.createFile(file, PosixFilePermissions.asFileAttribute(ownerOnly)), text);
  }

  private static byte[] newSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return secret;
  }

  private static JobException invalid(String message) {
    return new JobException(ErrorCode.INVALID_ARGUMENT, message);
  }

  @Override
  public String toString() {
    return "credentials of cluster " + clusterId();
  }
}
