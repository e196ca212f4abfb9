package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The words that mark a report's totals and means. */
final class TotalLabels {
  /** As spreadsheets write it in English, German, French, Spanish, Italian and Dutch. */
  private static final Pattern TOTAL =
      Pattern.compile(
          "(?iu)((grand[ _-]?)?(totals?|sum)|overall|(gesamt)?summe|gesamt(ergebnis)?|total result|somme|suma|totale?( g[eé]n[eé]ral| complessivo)?|(eind)?totaal)[:*]*");

  /** These are also ordinary values, such as the firm Total Access. pandas' margins are All. */
  private static final Pattern OTHER_LABEL =
      Pattern.compile("(?i)all|.+ (total|result)|totals?( .+|_(all|\\d+))|sub[ _-]?(total.*|sum)");

  private static final Pattern MEAN =
      Pattern.compile(
          "(?iu)(average|avg\\.?|mean|mittelwert|durchschnitt|moyenne|promedio|media|gemiddelde):?");

  /** Invariant: the first or the last word of every label begins with one of these. */
  private static final BitSet STEMS =
      Stream.of(
              "gra tot sum ges som ein ove all res sub ave avg mea mit dur moy pro med gem"
                  .split(" "))
          .mapToInt(stem -> stemAt(stem.getBytes(UTF_8), 0))
          .collect(BitSet::new, BitSet::set, BitSet::or);

  enum Label {
    NONE,
    TOTAL,
    OTHER
  }

  @SuppressWarnings("ArrayRecordComponent") // Nothing writes to it.
  private record Verdict(byte[] field, Label label) {}

  /** Of fields that begin as a label does, such as Medium, which a column may have in each row. */
  private final @Nullable Verdict[] recent = new Verdict[256];

  private static int stemAt(byte[] bytes, int at) {
    return ((bytes[at] & 31) << 10) | ((bytes[at + 1] & 31) << 5) | (bytes[at + 2] & 31);
  }

  private static boolean hasStem(byte[] bytes, int at) {
    return bytes[at] >= 'A' && STEMS.get(stemAt(bytes, at));
  }

  private static boolean endsInWord(byte[] bytes, int start, int length, int letters) {
    int word = start + length - letters;
    return length > letters && bytes[word - 1] == ' ' && hasStem(bytes, word);
  }

  /** Quick enough to ask of every field of a file. */
  Label labelOf(byte[] bytes, int start, int length) {
    boolean mayBe =
        length >= 3
            && (hasStem(bytes, start)
                || (bytes[start + length - 1] >= 'A'
                    && (endsInWord(bytes, start, length, "total".length())
                        || endsInWord(bytes, start, length, "result".length()))));
    return mayBe ? recall(bytes, start, start + length) : Label.NONE;
  }

  private static Label labelOf(String field) {
    if (TOTAL.matcher(field).matches()) {
      return Label.TOTAL;
    }
    return OTHER_LABEL.matcher(field).matches() || MEAN.matcher(field).matches()
        ? Label.OTHER
        : Label.NONE;
  }

  private Label recall(byte[] bytes, int start, int end) {
    int initial = Character.toLowerCase(bytes[start]);
    if (Character.isDigit(bytes[end - 1]) && initial != 't' && initial != 's') {
      return Label.NONE; // Ids such as product17 never come again.
    }
    int hash = 0;
    for (int at = start; at < end; at++) {
      hash = 31 * hash + bytes[at];
    }
    int slot = hash & (recent.length - 1);
    Verdict known = recent[slot];
    if (known == null || !Arrays.equals(known.field, 0, known.field.length, bytes, start, end)) {
      byte[] field = Arrays.copyOfRange(bytes, start, end);
      known = new Verdict(field, labelOf(new String(field, UTF_8)));
      recent[slot] = known;
    }
    return known.label;
  }

  /** The columns in which the row has labels. */
  static BitSet in(List<String> row) {
    var labels = new BitSet();
    for (int i = 0; i < row.size(); i++) {
      labels.set(i, labelOf(row.get(i)) != Label.NONE);
    }
    return labels;
  }

  static boolean saysTotal(List<String> row) {
    return row.stream().anyMatch(TOTAL.asMatchPredicate());
  }

  static boolean saysMean(List<String> row) {
    return row.stream().anyMatch(MEAN.asMatchPredicate());
  }

  /** Whether both rows have labels, and the same ones. */
  static boolean areShared(List<String> one, List<String> other) {
    BitSet labels = in(one);
    return !labels.isEmpty()
        && labels.equals(in(other))
        && labels.stream().allMatch(i -> one.get(i).equals(other.get(i)));
  }
}
