package dev.daybreak.storage.store;

import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.SystemPropertyCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.profiles.ProfileProperty;
import software.amazon.awssdk.utils.IoUtils;

/**
 * This node's AWS credentials, found as AWS tools find them. If a service issues them, as STS does,
 * its failure is an outage that jobs wait out. Only a node that has no source at all is refused.
 */
final class NodeKeys implements AwsCredentialsProvider {
  /** A failure stands this long, so that a pool's requests do not all ask a throttled service. */
  private static final Duration ASK_EVERY = Duration.ofSeconds(1);

  /** The service gave no credentials, so no request was sent to the store. */
  static final class NotIssuedException extends SdkClientException {
    private static final long serialVersionUID = 1;

    private final long atNanos = System.nanoTime();

    private NotIssuedException(RuntimeException cause) {
      super(
          SdkClientException.builder()
              .message("This node's AWS credentials could not be renewed. " + cause.getMessage())
              .cause(cause));
    }
  }

  private final AwsCredentialsProvider source;

  /** Whether the source is known to exist: it is declared, or it has given credentials before. */
  private volatile boolean exists;

  private volatile @Nullable NotIssuedException failure;

  NodeKeys(AwsCredentialsProvider source, boolean declared) {
    this.source = source;
    exists = declared;
  }

  static NodeKeys find() {
    if (SdkSystemSetting.AWS_WEB_IDENTITY_TOKEN_FILE.getStringValue().isPresent()
        || profile().filter(NodeKeys::namesAnIssuer).isPresent()) {
      // The default chain would go on to the machine's own role, and then keep that identity.
      return new NodeKeys(
          AwsCredentialsProviderChain.of(
              SystemPropertyCredentialsProvider.create(),
              EnvironmentVariableCredentialsProvider.create(),
              WebIdentityTokenFileCredentialsProvider.create(),
              ProfileCredentialsProvider.create()),
          true);
    }
    return new NodeKeys(
        DefaultCredentialsProvider.builder().build(),
        Stream.of(
                SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_RELATIVE_URI,
                SdkSystemSetting.AWS_CONTAINER_CREDENTIALS_FULL_URI)
            .anyMatch(setting -> setting.getStringValue().isPresent()));
  }

  private static Optional<Profile> profile() {
    return ProfileFile.defaultProfileFile()
        .profile(ProfileFileSystemSetting.AWS_PROFILE.getStringValueOrThrow());
  }

  private static boolean namesAnIssuer(Profile profile) {
    return Stream.of(
            ProfileProperty.ROLE_ARN,
            ProfileProperty.CREDENTIAL_PROCESS,
            ProfileProperty.SSO_ROLE_NAME)
        .anyMatch(profile.properties()::containsKey);
  }

  @Override
  public AwsCredentials resolveCredentials() {
    if (failure instanceof NotIssuedException last
        && System.nanoTime() - last.atNanos < ASK_EVERY.toNanos()) {
      throw last;
    }
    try {
      AwsCredentials credentials = source.resolveCredentials();
      exists = true;
      return credentials;
    } catch (RuntimeException e) {
      if (!exists) {
        throw e;
      }
      var notIssued = new NotIssuedException(e);
      failure = notIssued;
      throw notIssued;
    }
  }

  /** It is not AutoCloseable, or else each client that is closed would close it for the others. */
  void close() {
    IoUtils.closeIfCloseable(source, null);
  }
}
