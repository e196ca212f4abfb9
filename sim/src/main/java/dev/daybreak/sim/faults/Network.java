package dev.daybreak.sim.faults;

import java.util.ArrayList;
import java.util.List;

/** Which machines' packets are being dropped. The store is a machine too. */
final class Network {
  static final String STORE = "store";
  static final String ANY = "*";

  /** Nothing gets from one to the other. Either may be {@link #ANY} machine but the store. */
  record Cut(String from, String to) {
    boolean stops(String sender, String receiver) {
      return matches(from, sender) && matches(to, receiver);
    }

    private static boolean matches(String pattern, String name) {
      return pattern.equals(name) || (pattern.equals(ANY) && !name.equals(STORE));
    }
  }

  final List<Cut> cuts = new ArrayList<>();

  boolean passes(String from, String to) {
    for (Cut cut : cuts) {
      if (cut.stops(from, to)) {
        return false;
      }
    }
    return true;
  }

  boolean connects(String one, String other) {
    return passes(one, other) && passes(other, one);
  }
}
