package dev.daybreak.engine.spark;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.ProviderException;
import java.util.Arrays;
import java.util.Locale;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Spark's AES, of a value, a key, a mode, a padding, associated data and an initialisation vector.
 * An encrypted value starts with its vector.
 */
final class CipherKernels {
  private static final int TAG_BITS = 128;

  private enum Mode {
    ECB("AES/ECB/PKCS5Padding", "PKCS", 0),
    CBC("AES/CBC/PKCS5Padding", "PKCS", 16),
    GCM("AES/GCM/NoPadding", "NONE", 12);

    final String transformation;
    final String padding;
    final int vectorBytes;

    Mode(String transformation, String padding, int vectorBytes) {
      this.transformation = transformation;
      this.padding = padding;
      this.vectorBytes = vectorBytes;
    }
  }

  private CipherKernels() {}

  static void define(SparkKernels kernels) {
    kernels.define("aes_encrypt", CipherKernels::encrypt);
    kernels.define("aes_decrypt", CipherKernels::decrypt);
  }

  private static byte[] encrypt(Args args) {
    Mode mode = mode(args);
    byte[] vector = args.bytes(5);
    if (vector.length != mode.vectorBytes) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "In the mode %s, aes_encrypt needs a vector of %d bytes, since a job draws no random one."
              .formatted(mode, mode.vectorBytes));
    }
    byte[] encrypted = run(Cipher.ENCRYPT_MODE, mode, vector, args.bytes(0), args);
    return ByteBuffer.allocate(vector.length + encrypted.length).put(vector).put(encrypted).array();
  }

  private static byte[] decrypt(Args args) {
    Mode mode = mode(args);
    byte[] value = args.bytes(0);
    return run(
        Cipher.DECRYPT_MODE,
        mode,
        Arrays.copyOf(value, mode.vectorBytes),
        Arrays.copyOfRange(value, mode.vectorBytes, value.length),
        args);
  }

  private static Mode mode(Args args) {
    Mode mode = args.compiled(2, name -> Mode.valueOf(name.toUpperCase(Locale.ROOT)));
    String padding = args.compiled(3, name -> name.toUpperCase(Locale.ROOT));
    Rejected.unless(
        padding.equals("DEFAULT") || padding.equals(mode.padding), "the mode has no such padding");
    Rejected.unless(
        mode == Mode.GCM || args.bytes(4).length == 0, "the mode takes no associated data");
    return mode;
  }

  private static byte[] run(int direction, Mode mode, byte[] vector, byte[] value, Args args) {
    try {
      Cipher cipher = Cipher.getInstance(mode.transformation);
      var key = new SecretKeySpec(args.bytes(1), "AES");
      switch (mode) {
        case ECB -> cipher.init(direction, key);
        case CBC -> cipher.init(direction, key, new IvParameterSpec(vector));
        case GCM -> {
          cipher.init(direction, key, new GCMParameterSpec(TAG_BITS, vector));
          cipher.updateAAD(args.bytes(4));
        }
      }
      return cipher.doFinal(value);
    } catch (GeneralSecurityException | ProviderException _) {
      throw new Rejected("the key does not fit");
    }
  }
}
