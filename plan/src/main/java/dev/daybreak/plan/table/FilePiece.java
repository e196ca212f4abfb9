package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.Interrupts;

/**
 * The records of a file that begin in a range of its bytes.
 *
 * @param number 0 unless its scan gives a {@link RowPlace#NUMBER}
 */
public record FilePiece(
    PinnedFile file,
    long offset,
    long length,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY) int number) {
  public FilePiece {
    Interrupts.check();
  }

  public FilePiece(PinnedFile file, long offset, long length) {
    this(file, offset, length, 0);
  }

  public FilePiece numbered(int own) {
    return new FilePiece(file, offset, length, own);
  }
}
