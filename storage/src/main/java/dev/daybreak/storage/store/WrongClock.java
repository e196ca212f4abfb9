package dev.daybreak.storage.store;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.retry.ClockSkew;

/**
 * Gives a refusal the code {@link #CODE} if its request was signed at a time far from the store's.
 *
 * <p>The reply to a HEAD has no body, and so no code. The SDK sees the cause, and corrects its
 * clock for later requests, but throws a copy of its exception on which {@code
 * isClockSkewException} is false. The two dates compared here are those on the wire, so neither a
 * further jump nor another call's correction changes the verdict.
 */
final class WrongClock implements ExecutionInterceptor {
  static final String CODE = "RequestTimeTooSkewed";

  private static final DateTimeFormatter SIGNED_AT =
      DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);

  @Override
  public Throwable modifyException(Context.FailedExecution call, ExecutionAttributes attributes) {
    if (call.exception() instanceof AwsServiceException refusal
        && refusal.statusCode() == 403
        && wasSignedAtWrongTime(call)) {
      // Without a message, the SDK would replace these details with its own.
      return refusal.toBuilder()
          .awsErrorDetails(
              refusal.awsErrorDetails().toBuilder().errorCode(CODE).errorMessage(CODE).build())
          .build();
    }
    return call.exception();
  }

  private static boolean wasSignedAtWrongTime(Context.FailedExecution call) {
    return call.httpRequest()
        .flatMap(request -> request.firstMatchingHeader("X-Amz-Date"))
        .map(date -> SIGNED_AT.parse(date, Instant::from))
        .flatMap(
            signed ->
                call.httpResponse()
                    .flatMap(ClockSkew::getServerTime)
                    .map(answered -> ClockSkew.isClockSkewed(signed, answered)))
        .orElse(false);
  }
}
