package dev.daybreak.testkit;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** An in-memory DuckDB in UTC that downloads nothing: the oracle and the data generator. */
public final class DuckDb implements AutoCloseable {
  private final Connection connection;

  private DuckDb(Connection connection) {
    this.connection = connection;
  }

  /** Opens a database that uses two threads. */
  public static DuckDb open() {
    return open(2);
  }

  public static DuckDb open(int threads) {
    Properties settings = new Properties();
    settings.setProperty("threads", Integer.toString(threads));
    settings.setProperty("autoinstall_known_extensions", "false");
    try {
      DuckDb db = new DuckDb(DriverManager.getConnection("jdbc:duckdb:", settings));
      db.execute("SET TimeZone = 'UTC'");
      // It can take a file for the one of the same name and size that it has just replaced.
      db.execute("SET enable_external_file_cache = false");
      return db;
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot start DuckDB", e);
    }
  }

  /** A SQL string literal that holds the value's text, such as a path. */
  public static String quote(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }

  /** Runs one or more statements. */
  public void execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(e.getMessage() + "\nin: " + sql, e);
    }
  }

  /** The query's rows, each value as DuckDB casts it to VARCHAR. */
  public List<List<@Nullable String>> rows(String query) {
    String asText = "SELECT COLUMNS(*)::VARCHAR FROM (\n" + query + "\n)";
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(asText)) {
      int width = result.getMetaData().getColumnCount();
      List<List<@Nullable String>> rows = new ArrayList<>();
      while (result.next()) {
        List<@Nullable String> row = new ArrayList<>(width);
        for (int column = 1; column <= width; column++) {
          row.add(result.getString(column));
        }
        rows.add(row);
      }
      return rows;
    } catch (SQLException e) {
      throw new IllegalStateException(e.getMessage() + "\nin: " + query, e);
    }
  }

  /** The first value of the query's first row, as text. */
  public @Nullable String value(String query) {
    return rows(query).getFirst().getFirst();
  }

  /** The query's columns, each as "name TYPE". */
  public List<String> columns(String query) {
    return rows("DESCRIBE " + query).stream().map(row -> row.get(0) + " " + row.get(1)).toList();
  }

  /** Up to ten rows that one query has more often than the other; none if they agree. */
  public List<List<@Nullable String>> difference(String expected, String actual) {
    String want = "SELECT * FROM (\n" + expected + "\n)";
    String got = "SELECT * FROM (\n" + actual + "\n)";
    return rows(
        """
        SELECT 'missing' AS side, * FROM (%s EXCEPT ALL %s)
        UNION ALL SELECT 'unexpected', * FROM (%s EXCEPT ALL %s) LIMIT 10"""
            .formatted(want, got, got, want));
  }

  /** The connection, for what the methods above do not cover. */
  public Connection connection() {
    return connection;
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IllegalStateException("Cannot close DuckDB", e);
    }
  }
}
