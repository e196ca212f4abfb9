package dev.daybreak.cli.io;

import java.io.Console;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Results go to standard output, and everything else to standard error. */
public final class Terminal {
  /** Control characters in a job's name or a data value must not drive the reader's terminal. */
  private static final Pattern CONTROLS = Pattern.compile("[\\p{Cc}&&[^\n\t]]");

  private Terminal() {}

  public static void print(String result) {
    System.out.println(harmless(result));
  }

  public static void printJson(Object result) {
    System.out.print(UserFiles.json(result));
  }

  /** Prints a header, and a row for each item. */
  public static <T> void printTable(
      List<String> header, Collection<T> items, Function<T, List<String>> cells) {
    printTable(Stream.concat(Stream.of(header), items.stream().map(cells)).toList());
  }

  /** Prints rows of cells in aligned columns. */
  public static void printTable(List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      for (int i = 0; i < widths.length; i++) {
        widths[i] = Math.max(widths[i], row.get(i).length());
      }
    }
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        line.append(row.get(i)).repeat(' ', widths[i] - row.get(i).length() + 2);
      }
      print(line.toString().stripTrailing().replace('\n', ' '));
    }
  }

  /** Whether standard output is a terminal, as far as Java can tell. */
  public static boolean showsResults() {
    return System.console() instanceof Console console && console.isTerminal();
  }

  /** Whether any result could not be written, as to a full disk. */
  public static boolean hasLostOutput() {
    return System.out.checkError();
  }

  public static void note(String message) {
    System.err.println(harmless(message));
  }

  static String harmless(String text) {
    return CONTROLS.matcher(text).replaceAll("?");
  }
}
