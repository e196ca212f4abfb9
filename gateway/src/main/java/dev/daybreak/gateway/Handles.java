package dev.daybreak.gateway;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.apache.hive.service.rpc.thrift.THandleIdentifier;
import org.apache.hive.service.rpc.thrift.TOperationHandle;
import org.apache.hive.service.rpc.thrift.TSessionHandle;
import org.jspecify.annotations.Nullable;

/** The protocol's names for sessions and operations, which nobody can guess. */
final class Handles {
  private static final int BYTES = 16;

  private Handles() {}

  static THandleIdentifier of(UUID id) {
    byte[] bytes =
        ByteBuffer.allocate(BYTES)
            .putLong(id.getMostSignificantBits())
            .putLong(id.getLeastSignificantBits())
            .array();
    return new THandleIdentifier(ByteBuffer.wrap(bytes), ByteBuffer.wrap(bytes));
  }

  /**
   * Thrift has checked that a message has its handle, though the generated code does not say so.
   */
  static UUID idOf(@Nullable TSessionHandle handle) {
    return idOf(requireNonNull(requireNonNull(handle).getSessionId()));
  }

  static UUID idOf(@Nullable TOperationHandle handle) {
    return idOf(requireNonNull(requireNonNull(handle).getOperationId()));
  }

  private static UUID idOf(THandleIdentifier handle) {
    ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(handle.getGuid(), BYTES));
    return new UUID(bytes.getLong(), bytes.getLong());
  }
}
