package dev.daybreak.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import org.jspecify.annotations.Nullable;

/**
 * A worker, and where other workers fetch from it.
 *
 * @param name unique in the cluster, and kept across restarts
 * @param rack names the workers that may fail together with it, such as a rack or a zone
 * @param spot whether its machine may be taken back at any time
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Peer(
    String name,
    String host,
    int port,
    @Nullable String rack,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean spot) {
  public Peer(String name, String host, int port, @Nullable String rack) {
    this(name, host, port, rack, false);
  }

  public Peer(String name, String host, int port) {
    this(name, host, port, null);
  }

  public boolean sharesRackWith(Peer other) {
    return rack != null && rack.equals(other.rack);
  }
}
