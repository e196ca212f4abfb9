package dev.daybreak.storage.iceberg.read;

import dev.daybreak.storage.iceberg.metadata.Manifests;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;

/**
 * A live file, as its manifest has it.
 *
 * @param content 0 for data, 1 for deleted positions and 2 for deleted keys
 * @param partition such as {@code day=2026-01-31/hub=Oslo}
 * @param folder the same as Hive spells it
 * @param current whether it is partitioned as the table now is
 */
public record ListedFile(
    int content,
    String location,
    String format,
    int spec,
    boolean current,
    String partition,
    String folder,
    long rows,
    long bytes) {
  private static final Pattern ESCAPED = Pattern.compile("[\\p{Cntrl}\"#%'*/:=?\\\\{\\[\\]^]");

  public static List<ListedFile> allOf(TableMetadata table, StoreIo io) {
    List<ListedFile> files = new ArrayList<>();
    for (ManifestFile manifest : Manifests.of(table, table.currentSnapshot(), io)) {
      var _ = Manifests.liveFiles(manifest, table, io, file -> files.add(of(file, table)));
    }
    return files;
  }

  private static ListedFile of(ContentFile<?> file, TableMetadata table) {
    return new ListedFile(
        file.content().id(),
        file.location(),
        file.format().name(),
        file.specId(),
        file.specId() == table.defaultSpecId(),
        table.spec(file.specId()).partitionToPath(file.partition()),
        folderOf(file.partition(), table.spec(file.specId())),
        file.recordCount(),
        file.fileSizeInBytes());
  }

  @SuppressWarnings("unchecked")
  private static String folderOf(StructLike values, PartitionSpec spec) {
    var path = new StringJoiner("/");
    for (int i = 0; i < spec.fields().size(); i++) {
      PartitionField field = spec.fields().get(i);
      Type type = spec.partitionType().fields().get(i).type();
      Object value = values.get(i, spec.javaClasses()[i]);
      String text = ((Transform<?, Object>) field.transform()).toHumanString(type, value);
      if (type.typeId() == Type.TypeID.TIMESTAMP) {
        text = text.replace('T', ' ').replace("+00:00", "");
      }
      path.add(
          escaped(field.name())
              + "="
              + (value == null ? "__HIVE_DEFAULT_PARTITION__" : escaped(text)));
    }
    return path.toString();
  }

  private static String escaped(String text) {
    return ESCAPED
        .matcher(text)
        .replaceAll(found -> "%%%02X".formatted(found.group().codePointAt(0)));
  }

  public boolean isData() {
    return content == 0;
  }

  /** As a job pins it. */
  public String url() {
    return StoreIo.plain(location);
  }
}
