package dev.daybreak.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.daybreak.storage.store.StoreException.Kind;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StoreTrialTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSilentBucketHoldsUpNoTrialInAnother() throws InterruptedException {
    var asked = new CountDownLatch(1);
    var answers = new CountDownLatch(1);
    var store =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (arguments[0].toString().startsWith("s3://silent/")) {
                    asked.countDown();
                    Uninterruptibles.awaitUninterruptibly(answers);
                  }
                  return switch (method.getName()) {
                    case "claim", "completeUpload" ->
                        throw new StoreException(Kind.CONDITION_FAILED, "Taken.");
                    case "listUploads" -> List.of();
                    default -> "1";
                  };
                });
    var trial = new StoreTrial(store, "trial");
    Thread first = Thread.startVirtualThread(() -> trial.requireFor("s3://silent/out.csv"));
    asked.await();
    trial.requireFor("s3://lake/out.csv");
    assertThat(first.isAlive()).isTrue();
    answers.countDown();
    first.join();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anUploadThatAFailedTrialOpenedLateIsAborted() throws InterruptedException {
    var late = new AtomicBoolean();
    var aborted = new CountDownLatch(1);
    var store =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "listUploads" -> late.get() ? List.of("late") : List.of();
                      case "abortUpload" -> {
                        late.set(false);
                        aborted.countDown();
                        yield true;
                      }
                      case "delete" -> true;
                      default -> throw new StoreException(Kind.TRY_AGAIN, "No answer.");
                    });
    assertThatThrownBy(() -> new StoreTrial(store, "trial").requireIn("s3://lake/state"))
        .isInstanceOf(StoreException.class);
    late.set(true);
    aborted.await();
  }
}
