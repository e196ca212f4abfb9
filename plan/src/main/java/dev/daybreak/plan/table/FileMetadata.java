package dev.daybreak.plan.table;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import java.util.List;

/** A column that any scan can give and no table lists: Spark's description of each row's file. */
public final class FileMetadata {
  public static final String NAME = "\0metadata";

  private static final List<String> FIELDS = List.of("file_path", "file_name", "file_size");

  public static final Type TYPE = of("/", 0).type();

  private FileMetadata() {}

  /** As in Spark, the path is escaped as a URI is, and the name is its last part. */
  public static Expr of(String path, long size) {
    return NestedExprs.struct(
        FIELDS,
        List.of(
            Literal.of(path.startsWith("/") ? "file:" + path : path),
            Literal.of(path.substring(path.lastIndexOf('/') + 1)),
            Literal.of(Type.BIGINT, size)));
  }
}
