package dev.daybreak.storage.source;

import dev.daybreak.engine.text.TextParser;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import org.jspecify.annotations.Nullable;

/** What a file's folder gives for a partition column that the file holds too. */
public record FolderValue(String column, String url) {
  /** What to do about a file that holds other values. */
  public static final String REMEDY =
      "Declare it as a partition column to use the folders' values, or rename the folders to use the files'";

  /** Null if the folder's text is not exactly a value of this type. */
  public @Nullable Literal as(Type type) {
    try {
      Literal value = Partitions.valueOf(new Symbol(0, column, type), Partitions.folderOf(url));
      return type.bytes() || value instanceof Literal.Null || TextParser.holds(type, text())
          ? value
          : null;
    } catch (JobException _) {
      return null;
    }
  }

  /** Empty for the folder of nulls, in which Hive also puts the empty string. */
  public String text() {
    return as(Type.VARCHAR) instanceof Literal.Text folder ? folder.value() : "";
  }

  /** Whether these bounds prove that every row has the folder's value. */
  public boolean fills(Bounds bounds, Type type) {
    Literal value = as(type);
    return value instanceof Literal.Null
        ? !bounds.mayHaveValues()
        : value != null && bounds.equals(Bounds.of(value));
  }

  /** The fault of a file that holds this value, or a null. */
  public MalformedException contradictedBy(@Nullable String value) {
    return new MalformedException(
        "it holds other values of \"%s\" than its folder gives, such as %s. %s"
            .formatted(column, value == null ? "null" : Utf8.show(value), REMEDY));
  }
}
