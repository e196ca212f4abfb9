package dev.daybreak.connect;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Message;
import dev.daybreak.api.client.Client;
import dev.daybreak.connect.plan.PlanText;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One call, served on a thread of its own. Its request is read only once its token is known. */
final class Exchange extends ServerCall.Listener<byte[]> {
  /** Messages are parsed by the call's thread, which has the stack for that. */
  static final MethodDescriptor.Marshaller<byte[]> BYTES =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
          return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream stream) {
          try {
            // A compressed one may be of any size. The parser refuses what is too long.
            return stream.readNBytes(PlanText.MAX_BYTES + 1);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);
  private static final int READ_WITHIN_S = 60;

  private final ServerCall<byte[], byte[]> call;

  /** An empty one says that no more will come. */
  private final BlockingQueue<Optional<byte[]>> requests = new LinkedBlockingQueue<>();

  private final Semaphore changes = new Semaphore(0);
  private volatile boolean abandoned;
  private volatile boolean tooLarge;
  private boolean begun;

  interface Handler {
    void serve(Exchange exchange, Client client, byte[] request);
  }

  Exchange(ServerCall<byte[], byte[]> call) {
    this.call = call;
    requireNonNull(RequestSize.OF_CALL.get())
        .beyondLimit(
            () -> {
              tooLarge = true;
              requests.add(Optional.empty());
            });
  }

  Exchange start(Executor threads, Metadata headers, Admission admission, Handler handler) {
    try {
      threads.execute(() -> run(headers.get(AUTHORIZATION), admission, handler));
    } catch (RejectedExecutionException _) {
      fail(Failures.busy());
    }
    return this;
  }

  private void run(@Nullable String authorization, Admission admission, Handler handler) {
    try {
      Admission.Login login = admission.login(authorization);
      Admission.within(
          login.calls(),
          1,
          () -> {
            var first = new AtomicReference<byte @Nullable []>();
            Admission.within(admission.reading, 1, () -> first.set(next()));
            if (!(first.get() instanceof byte[] request)) {
              throw Failures.busy();
            }
            admission.holding(request.length, () -> handler.serve(this, login.client(), request));
          });
      call.close(Status.OK, new Metadata());
    } catch (RuntimeException | StackOverflowError e) {
      fail(e);
    }
  }

  /** The client's next message, or null after its last. */
  byte @Nullable [] next() {
    call.request(1);
    try {
      if (requests.poll(READ_WITHIN_S, TimeUnit.SECONDS) instanceof Optional<byte[]> message) {
        requireClient();
        if (tooLarge) {
          throw new JobException(
              ErrorCode.LIMIT_EXCEEDED,
              "A request may have %d MiB. Put large data in a DataFrame or a file, and join that."
                  .formatted(PlanText.MAX_BYTES >> 20));
        }
        return message.orElse(null);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    throw Failures.busy();
  }

  private void fail(Throwable cause) {
    var error = Failures.of(cause);
    call.close(error.getStatus(), requireNonNullElse(error.getTrailers(), new Metadata()));
  }

  /** Waits until the client takes more. */
  void send(Message response) {
    if (!begun) {
      call.sendHeaders(new Metadata());
      begun = true;
    }
    while (!abandoned && !call.isReady()) {
      changes.acquireUninterruptibly();
    }
    requireClient();
    call.sendMessage(response.toByteArray());
  }

  /** Throws once the client has gone. Its job goes on, since the client may come back for it. */
  void requireClient() {
    if (abandoned) {
      throw Status.CANCELLED.asRuntimeException();
    }
  }

  @Override
  public void onMessage(byte[] message) {
    requests.add(Optional.of(message));
  }

  @Override
  public void onHalfClose() {
    requests.add(Optional.empty());
  }

  @Override
  public void onReady() {
    changes.release();
  }

  @Override
  public void onCancel() {
    abandoned = true;
    requests.add(Optional.empty());
    changes.release();
  }
}
