package dev.daybreak.testkit;

import dev.daybreak.api.Grants;
import dev.daybreak.api.Submission;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.Stager;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Planning without SQL, for simulators, load tests and unit tests. A subclass cuts stages that have
 * no operators, and may read a job's text as it likes. This class has every method of the
 * coordinator's {@code Planning}, which the subclass declares: that module's tests use this one.
 */
public abstract class StandInPlanning implements Stager {
  protected static final Node NOTHING = new Node.Values(List.of(), List.of());
  protected static final Sink UPLOAD =
      new Sink.Upload(new Sink.Layout(OutputFormat.CSV, List.of(), List.of()), false, null);

  protected static Program programOf(Sink sink) {
    return new Program(NOTHING, sink, Map.of());
  }

  /** What the submission gave as its SQL. */
  protected static String textOf(Query query) {
    return query.select().names().getFirst();
  }

  public Query compile(Submission submission, Instant at, @Nullable Grants grants) {
    var select =
        new Select(
            NOTHING,
            List.of(new Symbol(0, "text", Type.VARCHAR)),
            List.of(submission.sql()),
            List.of(),
            0);
    return new Query(select, Map.of(), OutputFormat.CSV);
  }

  @Override
  public Remainder start(Query query) {
    return new Remainder(NOTHING, List.of(), 0, 0, 0);
  }

  public Stager stager() {
    return this;
  }

  public String explain(Query query) {
    return textOf(query);
  }

  public String explain(Stage stage) {
    return stage.label();
  }
}
