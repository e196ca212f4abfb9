package dev.daybreak.sql.bind;

import dev.daybreak.plan.table.AsOf;
import dev.daybreak.sql.syntax.ViewClock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A view that reads the clock, or a table that has changed since some view was cached. Within a
 * cached view it has that view's moment, so one statement may need its rows at several.
 */
final class ClockedView {
  private final String name;
  private final @Nullable ViewClock own;
  private final Supplier<WithQuery> binder;
  private final Map<String, WithQuery> others = new HashMap<>();

  private ClockedView(String name, @Nullable ViewClock own, Supplier<WithQuery> binder) {
    this.name = name;
    this.own = own;
    this.binder = binder;
  }

  /**
   * Binds any view as its statement sees it.
   *
   * @param own null unless it is cached
   */
  static WithQuery bind(
      String name, @Nullable ViewClock own, Supplier<WithQuery> binder, Context context) {
    int before = context.clockReadings;
    WithQuery view = context.at(own, binder);
    if (context.clockReadings != before) {
      view.follow(new ClockedView(name, own, binder));
    }
    return view;
  }

  /** The name of the table's version that the place which is being bound sees. */
  static String versionOf(String table, Context context) {
    if (context.tables.keySet().stream()
        .noneMatch(
            name -> AsOf.in(name) instanceof AsOf.Rows && AsOf.without(name).equals(table))) {
      return table;
    }
    context.clockReadings++;
    return context.cached instanceof ViewClock around
            && around.tables().get(table) instanceof String earlier
            && context.tables.containsKey(earlier)
        ? earlier
        : table;
  }

  /** The view as the place that is being bound sees it. */
  WithQuery here(WithQuery usual, Context context) {
    context.clockReadings++;
    if (!(context.cached instanceof ViewClock around)) {
      return usual;
    }
    ViewClock clock = around.in(name);
    return own != null && own.id().equals(clock.id())
        ? usual
        : others.computeIfAbsent(clock.id(), _ -> context.at(clock, binder));
  }
}
