package dev.daybreak.storage.store;

import java.net.URI;
import java.time.Duration;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * An explicit S3 endpoint, for callers that must not depend on the environment.
 *
 * @param stallTimeout how long a connection may stay silent before the request is given up
 */
public record S3Settings(URI endpoint, String accessKey, String secretKey, Duration stallTimeout) {
  static final Duration DEFAULT_STALL_TIMEOUT = Duration.ofSeconds(5);

  public S3Settings(URI endpoint, String accessKey, String secretKey) {
    this(endpoint, accessKey, secretKey, DEFAULT_STALL_TIMEOUT);
  }

  void applyTo(S3ClientBuilder builder) {
    builder
        .endpointOverride(endpoint)
        .region(Region.US_EAST_1)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey)));
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return "S3Settings[" + endpoint + "]";
  }
}
