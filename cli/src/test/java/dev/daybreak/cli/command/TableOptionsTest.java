package dev.daybreak.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.table.TextOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TableOptionsTest {
  private static QueryOptions parse(String arguments) {
    return CommandLine.populateCommand(
        new QueryOptions(), ("--table=t=/t --table=u=/u " + arguments).split(" "));
  }

  @Test
  void eachOptionGoesToItsTable() {
    QueryOptions query =
        parse(
            """
            --option=t.header=false --option=t.delimiter=\\t --option=t.quote= \
            --option=t.null_text=\\N --option=t.null_text=a=b --option=t.date_order=dmy""");
    assertThat(query.tables().get("t").options())
        .isEqualTo(
            new TextOptions(
                false,
                "\t",
                "",
                null,
                List.of("\\N", "a=b"),
                TextOptions.DateOrder.DMY,
                null,
                null));
    assertThat(query.tables().get("u").options()).isNull();
  }

  @Test
  void aMistakeIsNamed() {
    for (String option : List.of("t.heder=false", "t.header=no", "t.header=", "t.date_order=1")) {
      assertThatThrownBy(() -> parse("--option=" + option).tables(), option)
          .hasMessageContaining(option.substring(2));
    }
    assertThatThrownBy(() -> parse("--option=v.header=false").tables())
        .hasMessageContaining("of any --table");
    assertThatThrownBy(() -> parse("--option=t.delimiter=||").tables())
        .hasMessageContaining("one ASCII character");
  }
}
