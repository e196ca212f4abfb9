package dev.daybreak.storage.iceberg.definition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.storage.MemoryStore;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;

class TableEditsTest {
  private static final StoreIo IO = new StoreIo(new MemoryStore(), _ -> {});
  private static final Type STRUCT = Type.struct(List.of(new Field("kept", Type.INTEGER)));
  private static final List<String> NAMES = List.of("a", "A", "b", "c", "d", "e");

  @Test
  void editsOfManyColumnsMakeOneSchema() {
    TableMetadata wide =
        define(each(400, n -> Stream.of(add(List.of("c" + n), Type.INTEGER), comment("c" + n))));
    TableMetadata edited =
        TableEdits.apply(
            each(
                300,
                n ->
                    Stream.of(
                        new TableEdit.DropColumn(List.of("c" + n), false),
                        add(List.of("d" + n), Type.INTEGER),
                        comment("d" + n),
                        new TableEdit.MoveColumn(List.of("d" + n), n == 0 ? null : "d" + (n - 1)))),
            wide,
            IO);
    assertThat(edited.schemas().size()).isEqualTo(2);
    assertThat(edited.schema().columns().subList(299, 301))
        .extracting(column -> column.doc())
        .containsExactly("of d299", "of c300");
  }

  @Test
  void editsThatEachNeedASchemaAreBounded() {
    TableMetadata wide = define(each(1500, n -> Stream.of(add(List.of("c" + n), Type.INTEGER))));
    assertThatThrownBy(() -> TableEdits.apply(each(400, _ -> Stream.of(comment("c0"))), wide, IO))
        .hasMessageContaining("too many changes");
  }

  @Test
  void editsTogetherDoWhatTheyDoOneByOne() {
    var random = new Random(1);
    for (int round = 0; round < 300; round++) {
      TableMetadata first =
          define(
              List.of(
                  add(List.of("s"), STRUCT),
                  add(List.of("a"), Type.INTEGER),
                  add(List.of("b"), Type.INTEGER)));
      TableMetadata last = first;
      List<TableEdit> edits = new ArrayList<>();
      while (edits.size() < 8) {
        edits.add(anyEdit(random));
        try {
          last = TableEdits.apply(List.of(edits.getLast()), last, IO);
        } catch (JobException _) {
          assertThatThrownBy(() -> TableEdits.apply(edits, first, IO), "%s", edits)
              .isInstanceOf(JobException.class);
          edits.removeLast();
        }
      }
      assertThat(TableEdits.apply(edits, first, IO).schema().asStruct())
          .as("%s", edits)
          .isEqualTo(last.schema().asStruct());
    }
  }

  private static TableEdit anyEdit(Random random) {
    String name = NAMES.get(random.nextInt(NAMES.size()));
    String other = NAMES.get(random.nextInt(NAMES.size()));
    List<String> path = random.nextInt(5) == 0 ? List.of("s", name) : List.of(name);
    return switch (random.nextInt(9)) {
      case 0 -> new TableEdit.DropColumn(path, random.nextBoolean());
      case 1 -> new TableEdit.RenameColumn(path, other);
      case 2 -> new TableEdit.ChangeType(path, Type.BIGINT);
      case 3 -> new TableEdit.CommentColumn(path, other);
      case 4 -> new TableEdit.MoveColumn(path, null);
      case 5, 6 -> new TableEdit.MoveColumn(path, other);
      default -> new TableEdit.AddColumn(path, Type.INTEGER, false, random.nextBoolean(), null);
    };
  }

  private static TableMetadata define(List<TableEdit> edits) {
    return TableEdits.define(edits, null, "file:///t", IO);
  }

  private static List<TableEdit> each(int count, IntFunction<Stream<TableEdit>> edits) {
    return IntStream.range(0, count).mapToObj(edits).flatMap(some -> some).toList();
  }

  private static TableEdit add(List<String> path, Type type) {
    return new TableEdit.AddColumn(path, type, false, false, null);
  }

  private static TableEdit comment(String column) {
    return new TableEdit.CommentColumn(List.of(column), "of " + column);
  }
}
