package dev.daybreak.storage.store;

/** The bucket and key of an {@code s3://} URL. */
record S3Location(String bucket, String key) {
  static final String SCHEME = "s3://";

  static S3Location parse(String url) {
    int slash = url.indexOf('/', SCHEME.length());
    String bucket = url.substring(SCHEME.length(), slash < 0 ? url.length() : slash);
    if (bucket.isEmpty()) {
      throw new StoreException(
          StoreException.Kind.REFUSED,
          "Cannot use %s: it names no bucket. Write s3://bucket/key.".formatted(url));
    }
    return new S3Location(bucket, slash < 0 ? "" : url.substring(slash + 1));
  }

  String urlOf(String otherKey) {
    return SCHEME + bucket + "/" + otherKey;
  }
}
