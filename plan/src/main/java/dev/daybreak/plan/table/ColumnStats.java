package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.Literal;
import org.jspecify.annotations.Nullable;

/**
 * Estimates that guide plans and never decide an answer.
 *
 * @param distinct the number of distinct values, or 0 if unknown
 * @param averageBytes a value's size in memory
 * @param bounded true if the bounds are no estimate, but known of every row; otherwise null
 */
public record ColumnStats(
    @Nullable Literal min,
    @Nullable Literal max,
    long distinct,
    double averageBytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean bounded) {}
