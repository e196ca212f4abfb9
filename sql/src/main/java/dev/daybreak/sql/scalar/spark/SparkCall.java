package dev.daybreak.sql.scalar.spark;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Nested;
import java.util.Collections;
import java.util.List;

/** One call, whose arguments have the types of its function's signature. */
record SparkCall(SparkDialect session, Arguments args) {
  static final Literal ZERO = integer(0);
  static final Literal ONE = integer(1);

  static Literal integer(long value) {
    return Literal.of(Type.INTEGER, value);
  }

  /** A kernel of {@code engine.spark}. For a value that it rejects, it fails or else gives null. */
  static Expr kernel(boolean fails, String name, Type type, Expr... args) {
    return new Call(
        fails ? Function.SPARK : Function.TRY_SPARK,
        Nodes.concat(List.of(Literal.of(name)), List.of(args)),
        type);
  }

  /** Values as one argument that is never null. */
  static Expr packed(List<Expr> values) {
    return Nested.struct(Collections.nCopies(values.size(), ""), values);
  }

  /** The kernel that has this function's name, of all its arguments. */
  Expr own(boolean fails, Type type) {
    return kernel(fails, name(), type, all().toArray(Expr[]::new));
  }

  /** A vectorised kernel of all the arguments. */
  Expr plain(Function kernel, Type type) {
    return new Call(kernel, all(), type);
  }

  String name() {
    return args.function();
  }

  List<Expr> all() {
    return args.all();
  }

  List<Expr> from(int index) {
    return all().subList(index, size());
  }

  int size() {
    return args.size();
  }

  Expr get(int index) {
    return args.get(index);
  }

  Expr or(int index, Expr otherwise) {
    return index < size() ? get(index) : otherwise;
  }

  Type type(int index) {
    return SparkTypes.of(get(index));
  }

  boolean ansi() {
    return session.ansi();
  }

  /** Whether a bad value fails the job: in ANSI mode, unless this is a function's try_ form. */
  boolean strict() {
    return ansi() && !name().startsWith("try_");
  }

  Expr call(String function, Expr... values) {
    return session.call(function, values);
  }

  Expr to(Type type, Expr value) {
    return session.to(type, value);
  }

  JobException unsupported(String what) {
    return new JobException(
        ErrorCode.NOT_SUPPORTED, "%s is not supported %s.".formatted(name(), what));
  }
}
