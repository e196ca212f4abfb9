package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.expr.Evaluator;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every scalar function of both dialects, with large arguments, in the heap of a small worker. Each
 * call answers, fails its own job, or stops when it is cancelled.
 */
class LargeArgumentsTest {
  private static final int SHARES = 4;

  @Test
  void noFunctionHarmsItsNode(@TempDir Path folder) throws IOException, InterruptedException {
    List<Process> children = new ArrayList<>();
    try {
      for (int share = 0; share < SHARES; share++) {
        children.add(
            ChildJvm.start(
                List.of("-Xms200m", "-Xmx200m", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=1"),
                Child.class,
                folder.resolve(share + ".log"),
                share));
      }
      for (int share = 0; share < SHARES; share++) {
        int exit = children.get(share).waitFor();
        assertThat(Files.readString(folder.resolve(share + ".log"))).matches("\\d{4,} calls\n");
        assertThat(exit).isZero();
      }
    } finally {
      children.forEach(Process::destroyForcibly);
    }
  }

  /** Prints each call that goes wrong, among its share of the functions. */
  static final class Child {
    private static final int CHARS = 3_000_000;
    private static final Duration CANCELLED_AFTER = Duration.ofMillis(300);
    private static final Duration DEAF_AFTER = Duration.ofSeconds(20);

    /** The choices for each argument. */
    private static final List<String> SHAPES =
        List.of(
            "words,digits,opens,json,xml,url,numbers,texts,map,most",
            "words,numbers,texts,map,time,one words,numbers,texts,map,empty,comma,most,opens",
            "digits,needle digits,needle",
            "fields,json,xml one,path,xpath",
            "words empty,comma,most,one,all words,most,groups",
            "digits needle one,comma",
            "needle digits one",
            "words words words",
            "url query needle",
            "numbers,texts,one,comma most,one,words most,one,words");

    private final Map<String, Expr> values = new LinkedHashMap<>();
    private final List<Symbol> layout = new ArrayList<>();
    private final List<Column> columns = new ArrayList<>();
    private int calls;

    private Child(Dialect spark) {
      values.put("one", Literal.of(Type.INTEGER, 1));
      values.put("most", Literal.of(Type.INTEGER, 2_000_000_000));
      values.put("time", Literal.of(Type.TIMESTAMP, 0));
      values.put("empty", Literal.of(""));
      values.put("comma", Literal.of(","));
      values.put("all", Literal.of(".+"));
      values.put("path", Literal.of("$[*]"));
      values.put("xpath", Literal.of("//a[//a[//a[//b]]]"));
      values.put("query", Literal.of("QUERY"));
      values.put("opens", Literal.of("[".repeat(100_000) + "y"));
      values.put("fields", Literal.of("%1$99999s".repeat(9000)));
      values.put("groups", Literal.of("$0\\0".repeat(9000)));
      column("words", Literal.of("a, ".repeat(CHARS / 3)));
      column("digits", Literal.of("1".repeat(CHARS)));
      column("needle", Literal.of("1".repeat(CHARS / 4) + "2" + "1".repeat(CHARS / 4)));
      column("json", Literal.of("[" + "{},".repeat(CHARS / 3) + "1]"));
      column("xml", Literal.of("<r>" + "<a/>".repeat(30_000) + "</r>"));
      column("url", Literal.of("http://host/?" + "1".repeat(CHARS)));
      Expr numbers =
          spark.call(
              "sequence", List.of(Literal.of(Type.INTEGER, 1), Literal.of(Type.INTEGER, 100_000)));
      column("numbers", numbers);
      column(
          "texts", spark.call("split", List.of(Literal.of("a,".repeat(300_000)), Literal.of(","))));
      column("map", spark.call("map_from_arrays", List.of(numbers, numbers)));
    }

    public static void main(String[] args) throws InterruptedException {
      Heap.guard(() -> {});
      Dialect spark = new SparkDialect(true, ZoneOffset.UTC);
      var child = new Child(spark);
      int turn = Integer.parseInt(args[0]);
      for (Dialect dialect : List.of(Dialect.DUCKDB, spark)) {
        for (String name : new TreeSet<>(dialect.functions())) {
          if (turn++ % SHARES == 0) {
            child.tryAll(dialect, name);
          }
        }
      }
      System.out.println(child.calls + " calls");
    }

    private void column(String name, Expr value) {
      layout.add(new Symbol(layout.size(), name, value.type()));
      columns.add(Constants.column(value.type(), List.of(Constants.evaluate(value))));
      values.put(name, layout.getLast());
    }

    private void tryAll(Dialect dialect, String name) throws InterruptedException {
      for (String shape : SHAPES) {
        for (List<String> args :
            Lists.cartesianProduct(
                Stream.of(shape.split(" ")).map(arg -> List.of(arg.split(","))).toList())) {
          String harm = harmOf(() -> call(dialect, name, args.stream().map(values::get).toList()));
          if (!harm.isEmpty()) {
            System.out.printf(
                "%s %s%s: %.200s%n", dialect.getClass().getSimpleName(), name, args, harm);
            return;
          }
        }
      }
    }

    private void call(Dialect dialect, String name, List<Expr> args) {
      long start = System.nanoTime();
      Runnable check =
          () -> {
            if (System.nanoTime() - start > CANCELLED_AFTER.toNanos()) {
              throw new CancellationException();
            }
          };
      try {
        var _ =
            Interrupts.allow(
                check,
                () -> {
                  Evaluator evaluator = Evaluator.of(dialect.call(name, args), layout);
                  calls++;
                  return evaluator.evaluate(new Batch(1, columns.toArray(Column[]::new)));
                });
      } catch (JobException | CancellationException _) {
        // Only its own job is harmed.
      }
    }

    private static String harmOf(Runnable call) throws InterruptedException {
      var work = new FutureTask<>(call, "");
      Thread thread = Thread.ofPlatform().daemon().start(work);
      while (!thread.join(Duration.ofSeconds(1))) {
        if (ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId())
            > DEAF_AFTER.toNanos()) {
          return "does not stop";
        }
      }
      try {
        return work.get();
      } catch (ExecutionException e) {
        return String.valueOf(e.getCause());
      }
    }
  }
}
