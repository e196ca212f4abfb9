package dev.daybreak.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/**
 * The bucket and key of an {@code s3://} URL.
 *
 * @param root the bucket's own URL, spelt as this one was
 */
record S3Location(String root, String bucket, String key) {
  /** Hadoop and Spark write the other two. */
  private static final Pattern SCHEME = Pattern.compile("s3[an]?://");

  private static final int MAX_KEY_BYTES = 1024;

  static boolean isOne(String url) {
    return SCHEME.matcher(url).lookingAt();
  }

  static S3Location parse(String url) {
    int start = url.indexOf("://") + "://".length();
    int slash = url.indexOf('/', start);
    String bucket = url.substring(start, slash < 0 ? url.length() : slash);
    if (bucket.isEmpty()) {
      throw new StoreException(
          StoreException.Kind.REFUSED,
          "Cannot use %s: it names no bucket. Write s3://bucket/key.".formatted(url));
    }
    String key = slash < 0 ? "" : url.substring(slash + 1);
    if (key.getBytes(UTF_8).length > MAX_KEY_BYTES) {
      throw new StoreException(
          StoreException.Kind.REFUSED,
          "A key can have at most %d bytes. Shorten %s.".formatted(MAX_KEY_BYTES, url));
    }
    return new S3Location(url.substring(0, start) + bucket, bucket, key);
  }

  /**
   * The same for a write. Directory buckets take no Content-MD5 and list no key's uploads, and
   * table buckets list nothing, so a lost reply could not be settled there. S3 reserves these
   * suffixes.
   */
  static S3Location forWriting(String url) {
    S3Location at = parse(url);
    if (at.bucket.matches(".*--(x|xa|table)-s3")) {
      throw new StoreException(
          StoreException.Kind.REFUSED,
          "Cannot write %s: directory buckets and table buckets are not supported. Use a general purpose bucket."
              .formatted(url));
    }
    return at;
  }

  String urlOf(String otherKey) {
    return root + "/" + otherKey;
  }
}
