package dev.daybreak.plan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A scalar expression. Its value depends on the row alone. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Expr permits Symbol, Literal, Call {
  Type type();
}
