package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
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
import dev.daybreak.storage.store.ObjectStores;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every function of both dialects, with large arguments, in the heap of a small worker. Each call
 * answers, fails its own job, or stops when it is cancelled.
 */
class LargeArgumentsTest {
  private static final int SHARES = 4;

  @TempDir private Path folder;

  @Test
  void noScalarFunctionHarmsItsNode() throws IOException, InterruptedException {
    assertHarmless(
        List.of("-Xms200m", "-Xmx200m"),
        Child.class,
        IntStream.range(0, SHARES).boxed().toList(),
        "\\d{4,} calls\n");
  }

  @Test
  void noOtherFunctionDoes() throws IOException, InterruptedException {
    List<Path> shares = new ArrayList<>();
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      var queries = new LargeQueries(store);
      List<String> lines = queries.lines();
      assertThat(queries.uncalled()).isEmpty();
      for (int share = 0; share < SHARES; share++) {
        List<String> own =
            IntStream.iterate(share, n -> n < lines.size(), n -> n + SHARES)
                .mapToObj(lines::get)
                .toList();
        shares.add(Files.write(folder.resolve(share + ".sql"), own));
      }
    }
    assertHarmless(SmallWorker.HEAP, SmallWorker.class, shares, "\\d{3,} calls\n");
  }

  private void assertHarmless(List<String> heap, Class<?> main, List<?> shares, String output)
      throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(heap);
    options.addAll(
        List.of(
            "-XX:+UseParallelGC",
            "-XX:ParallelGCThreads=1",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow"));
    List<Process> children = new ArrayList<>();
    try {
      for (int share = 0; share < SHARES; share++) {
        children.add(
            ChildJvm.start(options, main, folder.resolve(share + ".log"), shares.get(share)));
      }
      for (int share = 0; share < SHARES; share++) {
        int exit = children.get(share).waitFor();
        assertThat(Files.readString(folder.resolve(share + ".log"))).matches(output);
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
                "%s %s%s: %s%n", dialect.getClass().getSimpleName(), name, args, harm);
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
  }

  /** Empty if the call ends, and so do the threads that it starts. */
  static String harmOf(Runnable call) throws InterruptedException {
    var work = new FutureTask<>(call, "");
    var group = new ThreadGroup("call");
    Thread thread = Thread.ofPlatform().group(group).daemon().start(work);
    while (!thread.join(Duration.ofSeconds(1))) {
      for (Thread each : Thread.getAllStackTraces().keySet()) {
        if (group.equals(each.getThreadGroup())
            && ManagementFactory.getThreadMXBean().getThreadCpuTime(each.threadId())
                > Child.DEAF_AFTER.toNanos()) {
          return "does not stop: " + ownFrames(each.getStackTrace());
        }
      }
    }
    try {
      return work.get();
    } catch (ExecutionException e) {
      Throwable cause = Throwables.getRootCause(e);
      return "%.200s: %s".formatted(cause, ownFrames(cause.getStackTrace()));
    }
  }

  private static List<StackTraceElement> ownFrames(StackTraceElement[] stack) {
    return Stream.of(stack)
        .filter(frame -> frame.getClassName().startsWith("dev.daybreak"))
        .limit(5)
        .toList();
  }
}
