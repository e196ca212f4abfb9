package dev.daybreak.api;

import org.jspecify.annotations.Nullable;

/**
 * The body of every reply that is not a success. After status 503, try again: at {@code leader} if
 * it is given, and otherwise at the next coordinator. Any other status is final.
 *
 * @param code the name of an {@link dev.daybreak.plan.ErrorCode}
 * @param leader the leader's URL
 */
public record ApiError(String code, String message, @Nullable String leader) {
  /**
   * The header of a reply to a request that got past its token's check at a leader, and so may have
   * acted.
   */
  public static final String BEGUN = "Daybreak-Begun";
}
