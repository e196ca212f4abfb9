package dev.daybreak.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.worker.control.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class HeldSlotTest {
  @Test
  void aLentSlotIsFreeOnlyDuringTheWaitEvenIfThatFails() {
    Semaphore free = new Semaphore(1);
    List<Event> events = new ArrayList<>();
    HeldSlot slot = new HeldSlot(7, free, events::add);
    slot.take();
    assertThatThrownBy(
            () ->
                slot.lendDuring(
                    () -> {
                      throw new IllegalStateException(free.availablePermits() + " free");
                    }))
        .hasMessage("1 free");
    assertThat(free.availablePermits()).isZero();
    assertThat(events).containsExactly(new Event.SlotLent(7, true), new Event.SlotLent(7, false));
    slot.leave();
    assertThat(free.availablePermits()).isOne();
  }
}
