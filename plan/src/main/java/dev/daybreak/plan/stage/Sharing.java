package dev.daybreak.plan.stage;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.Node;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a job could share with others, and what it does.
 *
 * @param offered for its first step to choose from
 * @param stages those that are shared, by id
 * @param turns by table, how many jobs came to read it before this one. The leader adds them for
 *     each step, and they are not logged
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Sharing(
    List<TableUse> uses,
    List<SharedExchange> offered,
    Map<Integer, Source> stages,
    @Nullable Map<String, Integer> turns) {
  public static final Sharing NONE = new Sharing(List.of(), List.of(), Map.of());

  public Sharing(List<TableUse> uses, List<SharedExchange> offered, Map<Integer, Source> stages) {
    this(uses, offered, stages, null);
  }

  /** What a shared stage is part of, and a scan of the rows that it holds. */
  public record Source(SharedExchange exchange, Node.Scan rows) {}

  /** Those that the job reads. */
  public List<SharedExchange> exchanges() {
    return stages.values().stream().map(Source::exchange).distinct().toList();
  }
}
