import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Prints a query's first value, or why Hive's JDBC driver cannot read it. Takes a URL, a token and the query. */
class JdbcValue {
  public static void main(String[] args) throws SQLException {
    try (Connection connection = DriverManager.getConnection(args[0], "token", args[1]);
        ResultSet rows = connection.createStatement().executeQuery(args[2])) {
      rows.next();
      try {
        System.out.println(rows.getObject(1));
      } catch (SQLException | IllegalArgumentException e) {
        System.out.println("unreadable: " + e);
      }
    }
  }
}
