package dev.daybreak.wire;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Makes a cluster's authority and its one certificate. The authority's key is thrown away. */
final class Certificates {
  private static final X500Name AUTHORITY = new X500Name("CN=Daybreak cluster authority");
  private static final X500Name NODE = new X500Name("CN=Daybreak node");
  // Valid this far each way, so that a clock that jumps does not cut a node off.
  private static final Duration VALIDITY = Duration.ofDays(3650);

  private Certificates() {}

  static void write(TlsFiles files, List<String> hosts) throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair authority = generator.generateKeyPair();
      KeyPair node = generator.generateKeyPair();
      ContentSigner signer =
          new JcaContentSignerBuilder("SHA256withECDSA").build(authority.getPrivate());
      KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder ofAuthority =
          start(AUTHORITY, authority, authority)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      X509v3CertificateBuilder ofNode =
          start(NODE, node, authority)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, names(hosts));
      writePem(files.authority(), "CERTIFICATE", ofAuthority.build(signer).getEncoded());
      writePem(files.certificate(), "CERTIFICATE", ofNode.build(signer).getEncoded());
      writePem(files.key(), "PRIVATE KEY", Objects.requireNonNull(node.getPrivate().getEncoded()));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("Every JDK has ECDSA on P-256", e);
    }
  }

  private static X509v3CertificateBuilder start(X500Name name, KeyPair subject, KeyPair issuer)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils ids = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            AUTHORITY,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(VALIDITY)),
            Date.from(now.plus(VALIDITY)),
            name,
            subject.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            ids.createSubjectKeyIdentifier(subject.getPublic()))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            ids.createAuthorityKeyIdentifier(issuer.getPublic()));
  }

  private static GeneralNames names(List<String> hosts) {
    return new GeneralNames(
        Stream.concat(hosts.stream(), Stream.of("localhost", "127.0.0.1"))
            .distinct()
            .map(Certificates::name)
            .toArray(GeneralName[]::new));
  }

  private static GeneralName name(String host) {
    return IPAddress.isValid(host)
        ? new GeneralName(GeneralName.iPAddress, host)
        : new GeneralName(GeneralName.dNSName, host.toLowerCase(Locale.ROOT));
  }

  /** Whether a certificate that {@link #write} made is good for the host. */
  static boolean covers(Path certificate, String host) throws IOException {
    try (PEMParser pem = new PEMParser(Files.newBufferedReader(certificate))) {
      if (!(pem.readObject() instanceof X509CertificateHolder holder)) {
        throw new IOException("it holds no certificate");
      }
      GeneralNames names =
          GeneralNames.fromExtensions(holder.getExtensions(), Extension.subjectAlternativeName);
      return names != null && List.of(names.getNames()).contains(name(host));
    }
  }

  private static void writePem(Path file, String kind, byte[] der) throws IOException {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    NodeCredentials.writePrivate(
        file, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(kind, body, kind));
  }
}
