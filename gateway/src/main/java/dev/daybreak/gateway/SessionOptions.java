package dev.daybreak.gateway;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hive.service.rpc.thrift.TProtocolVersion;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks for as it opens a session. JDBC writes {@code set:hiveconf:NAME}, and PyHive
 * the bare name.
 */
record SessionOptions(Map<String, String> given, TProtocolVersion version) {
  static final TProtocolVersion NEWEST = TProtocolVersion.HIVE_CLI_SERVICE_PROTOCOL_V10;

  /** The first that has rows in columns. PyHive takes no other. */
  private static final TProtocolVersion OLDEST = TProtocolVersion.HIVE_CLI_SERVICE_PROTOCOL_V6;

  private static final String TEAM = "daybreak.team";
  private static final String USE = "use:";
  private static final String SCHEMA = USE + "database";
  private static final String CATALOG = USE + "catalog";

  /** The team that an operator's token acts for, if it names one. */
  @Nullable String team() {
    return named(given).get(TEAM);
  }

  /** A script that enters the session's first schema. */
  String statements() {
    for (String key : given.keySet()) {
      if (key.startsWith(USE) && !key.equals(SCHEMA) && !key.equals(CATALOG)) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED, "The option %s is not supported.".formatted(key));
      }
    }
    Metadata.requireCatalog(given.get(CATALOG));
    return given.get(SCHEMA) instanceof String schema
            && !schema.isEmpty()
            && !schema.equals("default")
        ? "USE " + Metadata.quoted(schema)
        : "";
  }

  Map<String, String> settings() {
    if (version.getValue() < OLDEST.getValue()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "This client's protocol is older than Hive 0.13's.");
    }
    Map<String, String> settings = named(given);
    if (version == OLDEST) {
      // PyHive takes the first column of SHOW TABLES for the name.
      settings.putIfAbsent("daybreak.show.namesFirst", "true");
    }
    return settings;
  }

  /** The settings that come with one statement, on a connection that has named this team. */
  static Map<String, String> ofStatement(Map<String, String> given, @Nullable String team) {
    Map<String, String> settings = named(given);
    if (settings.remove(TEAM) instanceof String other && !other.equals(team)) {
      throw onlyAtOpening(TEAM);
    }
    for (String key : given.keySet()) {
      if (key.startsWith(USE)) {
        throw onlyAtOpening(key);
      }
    }
    return settings;
  }

  private static JobException onlyAtOpening(String key) {
    return new JobException(
        ErrorCode.NOT_SUPPORTED,
        "A statement cannot have its own %s. Give it as the connection opens.".formatted(key));
  }

  private static Map<String, String> named(Map<String, String> given) {
    Map<String, String> settings = new TreeMap<>();
    given.forEach(
        (key, value) -> {
          String name = key.replaceFirst("^set:(hiveconf:|hivevar:)?", "");
          if (!key.startsWith(USE) && !name.startsWith("hive.server2.")) {
            settings.put(name, value);
          }
        });
    return settings;
  }
}
