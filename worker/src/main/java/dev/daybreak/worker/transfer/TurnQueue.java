package dev.daybreak.worker.transfer;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The connections that wait for a turn: the most urgent first, and otherwise in order of arrival.
 * In one line, a short job's call would wait for a large fetch from every other peer.
 */
final class TurnQueue {

  private record Place(Connection connection, int urgency, long arrival) {}

  private final NavigableSet<Place> line =
      new TreeSet<>(Comparator.comparingInt(Place::urgency).thenComparingLong(Place::arrival));
  private final Map<Connection, Place> places = new HashMap<>();
  private long arrivals;

  /** Adds it, or moves it forward if it has become more urgent. */
  void add(Connection connection) {
    Place old = places.get(connection);
    if (old == null || connection.urgency() < old.urgency) {
      remove(connection);
      var place = new Place(connection, connection.urgency(), arrivals++);
      places.put(connection, place);
      line.add(place);
    }
  }

  void remove(Connection connection) {
    if (places.remove(connection) instanceof Place place) {
      line.remove(place);
    }
  }

  Connection removeFirst() {
    Connection first = line.removeFirst().connection;
    places.remove(first);
    return first;
  }

  boolean isEmpty() {
    return line.isEmpty();
  }

  int size() {
    return line.size();
  }
}
