import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HexFormat;
import java.util.StringJoiner;

/** Prints what Hive's JDBC driver sees. Its arguments are a URL, a token and a query. */
class JdbcCheck {
  public static void main(String[] args) throws Exception {
    try (Connection connection = DriverManager.getConnection(args[0], "token", args[1]);
        Statement statement = connection.createStatement()) {
      DatabaseMetaData catalog = connection.getMetaData();
      System.out.println(catalog.getDatabaseProductName());
      print(catalog.getSchemas(null, "jd%"), 1);
      print(catalog.getTables(null, "jdbc", "%", null), 3, 4);
      print(catalog.getColumns(null, "jdbc", "pri_es", "%"), 4, 5, 6, 7);
      print(catalog.getTableTypes(), 1);
      print(catalog.getPrimaryKeys(null, "jdbc", "prices"), 1);
      print(catalog.getFunctions(null, "jdbc", "%"), 3);
      print(catalog.getCatalogs(), 1);
      catalog.getTypeInfo().close();

      ResultSet rows = statement.executeQuery(args[2]);
      rows.next();
      for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
        Object value = rows.getObject(i);
        System.out.println(
            rows.getMetaData().getColumnTypeName(i)
                + " "
                + (value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value));
      }

      Thread.startVirtualThread(() -> cancelSoon(statement));
      try {
        statement.execute("SELECT max(sha2(string(a.id * b.id), 256)) FROM range(99999) a, range(99999) b");
      } catch (SQLException e) {
        System.out.println(e.getMessage());
      }
    }
  }

  private static void cancelSoon(Statement statement) {
    try {
      Thread.sleep(1000);
      statement.cancel();
    } catch (InterruptedException | SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void print(ResultSet rows, int... columns) throws SQLException {
    while (rows.next()) {
      StringJoiner line = new StringJoiner(" ");
      for (int column : columns) {
        line.add(String.valueOf(rows.getObject(column)));
      }
      System.out.println(line);
    }
  }
}
