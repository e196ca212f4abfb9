package dev.daybreak.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The bucket and key of an {@code s3://} URL. */
record S3Location(String bucket, String key) {
  static final String SCHEME = "s3://";
  private static final int MAX_KEY_BYTES = 1024;

  static S3Location parse(String url) {
    int slash = url.indexOf('/', SCHEME.length());
    String bucket = url.substring(SCHEME.length(), slash < 0 ? url.length() : slash);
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
    return new S3Location(bucket, key);
  }

  String urlOf(String otherKey) {
    return SCHEME + bucket + "/" + otherKey;
  }
}
