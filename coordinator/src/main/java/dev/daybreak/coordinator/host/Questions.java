package dev.daybreak.coordinator.host;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The questions that wait for the leader's loop, at which teams take turns. Thread-safe. */
final class Questions<S> {
  private record Question<S>(Consumer<S> answer, Future<?> asker) {}

  /** By team, the one whose turn it is first. */
  private final SequencedMap<String, Deque<Question<S>>> waiting = new LinkedHashMap<>();

  synchronized <T> CompletableFuture<T> add(String team, Function<S, T> question) {
    var asker = new CompletableFuture<T>();
    Consumer<S> answer =
        state -> {
          try {
            asker.complete(question.apply(state));
          } catch (RuntimeException e) {
            asker.completeExceptionally(e);
          }
        };
    waiting.computeIfAbsent(team, _ -> new ArrayDeque<>()).add(new Question<>(answer, asker));
    return asker;
  }

  synchronized boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Answers one, and more while there is time. It passes over those that have been given up. */
  void answer(S state, BooleanSupplier hasTime) {
    while (next() instanceof Question<S> question) {
      if (!question.asker().isDone()) {
        question.answer().accept(state);
        if (!hasTime.getAsBoolean()) {
          return;
        }
      }
    }
  }

  private synchronized @Nullable Question<S> next() {
    Map.Entry<String, Deque<Question<S>>> team = waiting.pollFirstEntry();
    if (team == null) {
      return null;
    }
    Question<S> question = team.getValue().remove();
    if (!team.getValue().isEmpty()) {
      waiting.putLast(team.getKey(), team.getValue());
    }
    return question;
  }
}
