package dev.daybreak.wire;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * A cluster's PEM files.
 *
 * @param authority the only certificate that nodes and clients trust
 * @param certificate every node's, as server and as client. It names the coordinators' hosts
 * @param key the certificate's, in PKCS #8
 */
public record TlsFiles(Path authority, Path certificate, Path key) {
  static TlsFiles in(Path folder) {
    return new TlsFiles(
        folder.resolve("ca.pem"), folder.resolve("node.pem"), folder.resolve("node.key"));
  }

  /** For a server whose clients show no certificate. */
  public SSLContext forServer() throws SSLException {
    return ((JdkSslContext)
            SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                .sslProvider(SslProvider.JDK)
                .build())
        .context();
  }
}
