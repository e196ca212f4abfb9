package dev.daybreak.wire;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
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
    return ((JdkSslContext) serverBuilder().build()).context();
  }

  /** The same, for a server that has more to set. */
  public SslContextBuilder serverBuilder() throws SSLException {
    return SslContextBuilder.forServer(readKey(), readCertificate()).sslProvider(SslProvider.JDK);
  }

  /** Given the file, Netty would load BouncyCastle, which is a quarter of a worker's start. */
  PrivateKey readKey() throws SSLException {
    try {
      byte[] der = Base64.getMimeDecoder().decode(Files.readString(key).replaceAll("-----.*", ""));
      return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new SSLException("no key can be read from " + key, e);
    }
  }

  X509Certificate readCertificate() throws SSLException {
    try (InputStream pem = Files.newInputStream(certificate)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
    } catch (IOException | GeneralSecurityException e) {
      throw new SSLException("no certificate can be read from " + certificate, e);
    }
  }
}
