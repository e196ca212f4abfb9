package dev.daybreak.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TableWrite;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;

class JsonTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"write\": {\"mode\": 3}}",
        "{\"write\": {\"mode\": \"3\"}}",
        "{\"write\": {\"mode\": \"\"}}",
        "{\"overwrite\": 2}",
        "{\"overwrite\": \"2\"}",
        "{\"tables\": {\"t\": {\"path\": \"/t\", \"format\": 1}}}",
        "{\"tables\": {\"t\": {\"path\": \"/t\", \"options\": {\"header\": 2}}}}"
      })
  void aChoiceIsNeverGuessedFromAnotherType(String body) {
    assertThatThrownBy(() -> Api.JSON.readValue(body, Submission.class))
        .isInstanceOf(JacksonException.class);
  }

  @Test
  void choicesAreReadByName() {
    Submission submission =
        Api.JSON.readValue(
            "{\"overwrite\": true, \"write\": {\"mode\": \"overwrite\"}, \"parameters\": {\"n\": 5}}",
            Submission.class);
    assertThat(submission.overwrite()).isTrue();
    assertThat(submission.write()).isEqualTo(new TableWrite(TableWrite.Mode.OVERWRITE, List.of()));
    assertThat(submission.parameters()).isEqualTo(Map.of("n", "5"));
  }

  @Test
  void noNameIsKeptFromOneRequestToTheNext() {
    byte[] body = "{\"kept\": 1}".getBytes(UTF_8);
    Supplier<Object> name = () -> Api.readRequest(body, Map.class).keySet().iterator().next();
    assertThat(name.get()).isEqualTo("kept").isNotSameAs(name.get());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{\"sql\": \"a\", \"sql\": \"b\"}", "{\"sqll\": \"a\"}", "{} {}"})
  void aRequestIsOneObjectOfKnownNames(String body) {
    assertThatThrownBy(() -> Api.readRequest(body.getBytes(UTF_8), Submission.class))
        .isInstanceOf(JacksonException.class);
  }
}
