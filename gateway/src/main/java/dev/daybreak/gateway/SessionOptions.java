package dev.daybreak.gateway;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.Map;
import java.util.StringJoiner;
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
  private static final String SCHEMA = "use:database";

  /** The team that an operator's token acts for, if it names one. */
  @Nullable String team() {
    return settings().get(TEAM);
  }

  /** A script that sets the session up. */
  String statements() {
    if (version.getValue() < OLDEST.getValue()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "This client's protocol is older than Hive 0.13's.");
    }
    var script = new StringJoiner("\n;");
    if (version == OLDEST) {
      // PyHive takes the first column of SHOW TABLES for the name.
      script.add("SET daybreak.show.namesFirst=true");
    }
    settings().forEach((name, value) -> script.add("SET %s=%s".formatted(name, value)));
    if (given.get(SCHEMA) instanceof String schema
        && !schema.isEmpty()
        && !schema.equals("default")) {
      script.add("USE " + Metadata.quoted(schema));
    }
    return script.toString();
  }

  private Map<String, String> settings() {
    Map<String, String> settings = new TreeMap<>();
    given.forEach(
        (key, value) -> {
          String name = key.replaceFirst("^set:(hiveconf:|hivevar:)?", "");
          if (key.startsWith("use:") || name.startsWith("hive.server2.")) {
            return;
          }
          if (!name.matches("[-\\w.]+") || value.contains(";")) {
            throw new JobException(
                ErrorCode.INVALID_ARGUMENT,
                "Give the setting %s with SET, once the connection is open.".formatted(name));
          }
          settings.put(name, value);
        });
    return settings;
  }
}
