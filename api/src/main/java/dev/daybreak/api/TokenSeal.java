package dev.daybreak.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.regex.Pattern;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A token in a form that only one coordinator's process can read, and only with one request.
 *
 * <p>Without TLS, any user of the machine may hold the port that a client dials. So the client
 * first asks for a {@link Proof}, and then sends this in place of its token. Both are keyed by the
 * token's digest, which the pool keeps. As in SCRAM (RFC 5802), the digest alone opens no route.
 *
 * @param id the token's id, which is the start of its digest
 * @param bodyDigest of the request's body
 * @param masked the token, XORed with bytes that depend on its digest and on the request
 */
public record TokenSeal(String id, String bodyDigest, String masked) {
  /** With a token's id, the {@code Authorization} of a request for a proof. */
  public static final String CHALLENGE = "Challenge ";

  private static final int ID_LENGTH = 12;
  private static final int PROOF_BYTES = 32;
  private static final HexFormat HEX = HexFormat.of();
  private static final Pattern HEADER =
      Pattern.compile("Sealed \\p{XDigit}{12}\\.\\p{XDigit}{64}\\.(\\p{XDigit}{2}){1,256}");

  /**
   * A coordinator's proof that it knows a token.
   *
   * @param process a random name that the coordinator takes at each start
   */
  public record Proof(String process, String proof) {
    /** The answer to a client that has dialled {@code port}, and has drawn {@code nonce}. */
    public static Proof of(String digest, String process, int port, String nonce) {
      String subject = String.join("\n", "proof", process, Integer.toString(port), nonce);
      return new Proof(process, HEX.formatHex(derive(digest, subject, PROOF_BYTES)));
    }
  }

  /** Seals a token for a request, given as its method and path: {@code GET /v1/jobs?limit=5}. */
  public static TokenSeal of(String token, String process, String request, byte[] body) {
    byte[] secret = token.getBytes(UTF_8);
    String digest = digest(secret);
    String bodyDigest = digest(body);
    return new TokenSeal(
        idOf(digest),
        bodyDigest,
        HEX.formatHex(mask(secret, digest, process, request, bodyDigest)));
  }

  /** The seal in an {@code Authorization} header, or null if it holds something else. */
  public static @Nullable TokenSeal in(String header) {
    if (!HEADER.matcher(header).matches()) {
      return null;
    }
    String[] parts = header.split("[ .]", -1);
    return new TokenSeal(parts[1], parts[2], parts[3]);
  }

  public String header() {
    return "Sealed " + String.join(".", id, bodyDigest, masked);
  }

  /** The token, or noise if it was sealed for another process or request. */
  public String open(String digest, String process, String request) {
    return new String(mask(HEX.parseHex(masked), digest, process, request, bodyDigest), UTF_8);
  }

  public static String idOf(String digest) {
    return digest.substring(0, ID_LENGTH);
  }

  /** SHA-256, in hexadecimal. */
  public static String digest(byte[] bytes) {
    try {
      return HEX.formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] mask(
      byte[] bytes, String digest, String process, String request, String bodyDigest) {
    String subject = String.join("\n", "seal", process, request, bodyDigest);
    byte[] masked = derive(digest, subject, bytes.length);
    for (int i = 0; i < masked.length; i++) {
      masked[i] ^= bytes[i];
    }
    return masked;
  }

  /** One round of PBKDF2 is an HMAC of any length, and Python's library has it too. */
  private static byte[] derive(String digest, String subject, int length) {
    var spec = new PBEKeySpec(digest.toCharArray(), subject.getBytes(UTF_8), 1, length * Byte.SIZE);
    try {
      return requireNonNull(
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(spec).getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
