package dev.daybreak.coordinator.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuestionsTest {
  private final Questions<List<String>> questions = new Questions<>();
  private final List<String> answered = new ArrayList<>();

  private CompletableFuture<Boolean> ask(String team) {
    return questions.add(team, list -> list.add(team));
  }

  @Test
  void teamsTakeTurnsAndTheLoopGoesOnWhenItsTimeIsUp() {
    Stream.of("a", "a", "a", "b").forEach(this::ask);
    questions.answer(answered, () -> answered.size() < 2);
    assertThat(answered).containsExactly("a", "b");
    assertThat(questions.isEmpty()).isFalse();
  }

  @Test
  void oneThatHasTimedOutCostsNothing() {
    ask("a").completeExceptionally(new NotLeading());
    ask("b");
    questions.answer(answered, () -> false);
    assertThat(answered).containsExactly("b");
  }
}
