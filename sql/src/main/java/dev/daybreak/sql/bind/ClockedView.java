package dev.daybreak.sql.bind;

import dev.daybreak.sql.syntax.ViewClock;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A view that reads the clock. Within a cached view it has that view's time, so one statement may
 * need its rows at several times.
 */
final class ClockedView {
  private final String name;
  private final @Nullable ViewClock own;
  private final Supplier<WithQuery> binder;
  private final Map<ViewClock, WithQuery> others = new HashMap<>();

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

  /** The view as the place that is being bound sees it. */
  WithQuery here(WithQuery usual, Context context) {
    context.clockReadings++;
    if (!(context.cached instanceof ViewClock around)) {
      return usual;
    }
    ViewClock clock = around.in(name);
    return own != null && own.now().equals(clock.now())
        ? usual
        : others.computeIfAbsent(clock, _ -> context.at(clock, binder));
  }
}
