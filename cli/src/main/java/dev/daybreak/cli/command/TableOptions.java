package dev.daybreak.cli.command;

import dev.daybreak.api.Api;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.plan.table.TextOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.node.ObjectNode;

/** Reads a table's {@code --option}s, which have the names that they have in JSON. */
final class TableOptions {
  private static final String KNOWN =
      "header=true|false, delimiter, quote, escape, null_text, date_order=mdy|dmy, decimal_mark, quoted_empty=null|text, empty_rows=skip|keep and may_be_empty=true|false";
  static final String HELP = "Say how a table's text files are written: " + KNOWN + ".";

  private TableOptions() {}

  /** Null if there are none. Each is NAME=VALUE, and only {@code null_text} may be repeated. */
  static @Nullable TextOptions parse(List<String> options) {
    ObjectNode json = Api.JSON.createObjectNode();
    TextOptions parsed = null;
    for (String option : options) {
      String[] parts = option.split("=", 2);
      if (parts.length < 2 || option.equals("header=")) {
        throw UserFiles.invalid("The option %s needs a value.".formatted(option));
      } else if (parts[0].equals("null_text")) {
        json.withArrayProperty(parts[0]).add(parts[1]);
      } else if (json.has(parts[0])) {
        throw UserFiles.invalid("--option gives %s twice.".formatted(parts[0]));
      } else {
        json.put(parts[0], parts[1]);
      }
      try {
        parsed =
            Api.JSON
                .readerFor(TextOptions.class)
                .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .readValue(json);
      } catch (JacksonException _) {
        throw UserFiles.invalid("%s is no option. There are %s.".formatted(option, KNOWN));
      }
    }
    return parsed == null ? null : parsed.checked();
  }
}
