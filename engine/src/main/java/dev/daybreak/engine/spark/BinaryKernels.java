package dev.daybreak.engine.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Spark's functions of bytes, and their encodings. */
final class BinaryKernels {
  private static final Set<String> CHARSETS =
      Set.of("US-ASCII", "ISO-8859-1", "UTF-8", "UTF-16BE", "UTF-16LE", "UTF-16", "UTF-32");

  private BinaryKernels() {}

  static void define(SparkKernels kernels) {
    kernels.define("base64", args -> Base64.getMimeEncoder().encodeToString(args.bytes(0)));
    kernels.define("unbase64", args -> Base64.getMimeDecoder().decode(args.text(0)));
    kernels.define(
        "unhex",
        args ->
            HexFormat.of().parseHex((args.text(0).length() % 2 == 0 ? "" : "0") + args.text(0)));
    kernels.define(
        "crc32",
        args -> {
          CRC32 checksum = new CRC32();
          checksum.update(args.bytes(0));
          return checksum.getValue();
        });
    kernels.define(
        "strict unbase64",
        args -> {
          Rejected.unless(args.text(0).matches("[^=]*+=*+"), "the text goes on after its padding");
          return Base64.getDecoder().decode(args.text(0).replaceAll("\\s", ""));
        });
    kernels.define("lpad", args -> padded(args, true));
    kernels.define("rpad", args -> padded(args, false));
    kernels.define("make_valid_utf8", args -> new String(args.bytes(0), UTF_8));
    kernels.define(
        "uuid of bits",
        args ->
            new UUID((args.whole(0) & ~0xF000L) | 0x4000, args.whole(1) << 2 >>> 2 | Long.MIN_VALUE)
                .toString());
    kernels.define("sha2", BinaryKernels::sha2);
    kernels.define("encode", BinaryKernels::encode);
    kernels.define("decode", BinaryKernels::decode);
    kernels.define(
        "substring",
        args -> {
          byte[] bytes = args.bytes(0);
          long from =
              args.whole(1) < 0 ? bytes.length + args.whole(1) : Math.max(0, args.whole(1) - 1);
          int start = Math.clamp(from, 0, bytes.length);
          return Arrays.copyOfRange(
              bytes, start, Math.clamp(from + args.whole(2), start, bytes.length));
        });
  }

  private static byte[] padded(Args args, boolean before) {
    byte[] value = args.bytes(0);
    byte[] padding = args.bytes(2);
    int length =
        Math.clamp(args.whole(1), 0, padding.length == 0 ? value.length : Integer.MAX_VALUE);
    args.requireRoom(length);
    byte[] padded = new byte[length];
    int kept = Math.min(length, value.length);
    System.arraycopy(value, 0, padded, before ? length - kept : 0, kept);
    for (int i = 0; i < length - kept; i++) {
      padded[before ? i : kept + i] = padding[i % padding.length];
    }
    return padded;
  }

  private static @Nullable String sha2(Args args) {
    int bits = args.whole(1) == 0 ? 256 : args.integer(1);
    try {
      return bits == 1
          ? null
          : HexFormat.of()
              .formatHex(MessageDigest.getInstance("SHA-" + bits).digest(args.bytes(0)));
    } catch (NoSuchAlgorithmException _) {
      return null;
    }
  }

  private static byte[] encode(Args args) {
    Charset charset = args.compiled(1, BinaryKernels::charset);
    Rejected.unless(
        charset.equals(UTF_8) || charset.newEncoder().canEncode(args.text(0)),
        "the charset lacks a character");
    return args.text(0).getBytes(charset);
  }

  private static String decode(Args args) {
    try {
      return args.compiled(1, BinaryKernels::charset)
          .newDecoder()
          .decode(ByteBuffer.wrap(args.bytes(0)))
          .toString();
    } catch (CharacterCodingException _) {
      throw new Rejected("the bytes are not of that charset");
    }
  }

  private static Charset charset(String name) {
    Rejected.unless(CHARSETS.contains(name.toUpperCase(Locale.ROOT)), "Spark has no such charset");
    return Charset.forName(name);
  }
}
