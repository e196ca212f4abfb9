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
  private static final String SCHEMA = "use:database";

  /** The team that an operator's token acts for, if it names one. */
  @Nullable String team() {
    return named().get(TEAM);
  }

  /** A script that enters the session's first schema. */
  String statements() {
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
    Map<String, String> settings = named();
    if (version == OLDEST) {
      // PyHive takes the first column of SHOW TABLES for the name.
      settings.putIfAbsent("daybreak.show.namesFirst", "true");
    }
    return settings;
  }

  private Map<String, String> named() {
    Map<String, String> settings = new TreeMap<>();
    given.forEach(
        (key, value) -> {
          String name = key.replaceFirst("^set:(hiveconf:|hivevar:)?", "");
          if (!key.startsWith("use:") && !name.startsWith("hive.server2.")) {
            settings.put(name, value);
          }
        });
    return settings;
  }
}
