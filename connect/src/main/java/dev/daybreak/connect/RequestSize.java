package dev.daybreak.connect;

import dev.daybreak.connect.plan.PlanText;
import io.grpc.Context;
import io.grpc.ServerStreamTracer;

/**
 * Counts a request's bytes as they arrive. gRPC's own limit would reset the call, and tell the
 * client nothing.
 */
final class RequestSize extends ServerStreamTracer {
  static final Context.Key<RequestSize> OF_CALL = Context.key("request size");

  private volatile Runnable refuse = () -> {};
  private long bytes;

  /** Says what to do about a request that is too large. None is read before this. */
  void beyondLimit(Runnable action) {
    refuse = action;
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(OF_CALL, this);
  }

  @Override
  public void inboundMessage(int number) {
    bytes = 0;
  }

  @Override
  public void inboundWireSize(long more) {
    bytes += more;
    if (bytes > PlanText.MAX_BYTES) {
      refuse.run();
    }
  }
}
