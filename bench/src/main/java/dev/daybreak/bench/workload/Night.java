package dev.daybreak.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The benchmark night: 80 jobs from 30 teams over a parcel carrier's scans and invoices. */
public final class Night {
  /** Which of the night's jobs to make. */
  public enum Jobs {
    ALL,
    /** The first job of each template. */
    DEMO,
    /** The first 24 jobs that read one day of scans. */
    WARM_UP,
    /** As many scripts, which load, clean and merge tables, in place of the queries. */
    WRITES
  }

  private static final List<String> TEMPLATES =
      List.of(
          "billed_undelivered",
          "billing_gap",
          "customer_ledger",
          "customer_margin",
          "customer_reach",
          "customer_revenue",
          "hub_dwell",
          "hub_traffic",
          "lane_load",
          "last_status",
          "shipment_share",
          "shipment_totals");
  private static final List<String> MONTH_TEMPLATES =
      List.of(
          "billing_gap",
          "customer_margin",
          "customer_revenue",
          "hub_dwell",
          "lane_load",
          "shipment_totals");
  private static final List<String> WRITE_TEMPLATES =
      List.of(
          "append",
          "enrich",
          "erase",
          "load",
          "merge_scattered",
          "merge_totals",
          "overwrite",
          "parse",
          "steps",
          "update");
  private static final List<String> MONTH_WRITE_TEMPLATES =
      List.of("enrich", "erase", "load", "merge_scattered", "merge_totals", "overwrite");
  private static final String MERGE_ON_READ =
      """
      TBLPROPERTIES ('write.merge.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read', \
      'write.delete.mode' = 'merge-on-read')""";
  private static final List<String> TABLES =
      List.of(
          "scans_day",
          "scans_week",
          "scans_month",
          "shipments",
          "invoices",
          "customers",
          "hubs",
          "lanes");
  private static final long SCANS_PER_SCALE = 100_000_000;
  private static final long FEWEST_SCANS = 10_000;
  private static final int WEEK_JOBS = 18;
  private static final int DAY_JOBS = 56;
  private static final int WARM_UP_JOBS = 24;
  private static final int TEAMS = 30;
  private static final double SUBMISSIONS_PER_S = 20;

  /** A scans table and its first day, as in gen.sql. */
  private record Span(String name, String since) {
    static final Span DAY = new Span("day", "2026-02-07");
    static final Span WEEK = new Span("week", "2026-01-31");
    static final Span MONTH = new Span("month", "2026-01-01");
  }

  private record Kind(String template, Span span) {}

  private Night() {}

  /** Writes the jobs and the tables that they read. Scale 1 is 100 million scans. */
  public static Workload create(Path folder, Jobs chosen, double scale, int seed, DuckDb duckDb)
      throws IOException {
    return createPart(folder, chosen, scale, seed, 0, duckDb);
  }

  /** As {@link #create}, with one of several parts of the tables, which share no key. */
  public static Workload createPart(
      Path folder, Jobs chosen, double scale, int seed, int part, DuckDb duckDb)
      throws IOException {
    List<Workload.Job> jobs = new ArrayList<>();
    boolean writes = chosen == Jobs.WRITES;
    List<Kind> mix =
        writes ? mix(WRITE_TEMPLATES, MONTH_WRITE_TEMPLATES) : mix(TEMPLATES, MONTH_TEMPLATES);
    Set<String> templatesSeen = new HashSet<>();
    for (int i = 0; i < mix.size(); i++) {
      Kind kind = mix.get(i);
      boolean wanted =
          switch (chosen) {
            case ALL, WRITES -> true;
            case DEMO -> templatesSeen.add(kind.template());
            case WARM_UP -> kind.span().equals(Span.DAY) && jobs.size() < WARM_UP_JOBS;
          };
      if (wanted) {
        jobs.add(
            job(i, kind, writes, chosen == Jobs.WARM_UP ? 0 : jobs.size() / SUBMISSIONS_PER_S));
      }
    }
    List<String> tables =
        TABLES.stream()
            .filter(table -> jobs.stream().anyMatch(job -> job.sql().contains(table)))
            .toList();
    Workload workload = new Workload(folder);
    workload.write(tables, jobs);
    new Generator(seed + part, Math.max(FEWEST_SCANS, Math.round(scale * SCANS_PER_SCALE)), duckDb)
        .run("gen.sql", workload, Map.of("scale", scale, "seed", seed, "part", part));
    return workload;
  }

  /** Each job's kind, in a fixed, scrambled order of submission. */
  private static List<Kind> mix(List<String> templates, List<String> largest) {
    List<Kind> mix = new ArrayList<>();
    largest.forEach(template -> mix.add(new Kind(template, Span.MONTH)));
    for (int i = 0; i < WEEK_JOBS; i++) {
      mix.add(new Kind(templates.reversed().get(i % templates.size()), Span.WEEK));
    }
    for (int i = 0; i < DAY_JOBS; i++) {
      mix.add(new Kind(templates.get(i % templates.size()), Span.DAY));
    }
    return IntStream.range(0, mix.size())
        .boxed()
        .sorted(
            Comparator.comparing(i -> Hashing.sha256().hashString(i.toString(), UTF_8).toString()))
        .map(mix::get)
        .toList();
  }

  private static Workload.Job job(int number, Kind kind, boolean writes, double submitAtS)
      throws IOException {
    // Each job drops a different share (0 to 20%) of the scans, so no two answers agree.
    String sql =
        Workload.resource((writes ? "writes/" : "jobs/") + kind.template() + ".sql")
            .replace("{scans}", "scans_" + kind.span().name())
            .replace("{number}", String.valueOf(number))
            .replace("{properties}", MERGE_ON_READ)
            .replace("{since}", kind.span().since())
            .replace("{min_charge}", String.format(Locale.ROOT, "%.2f", number * 0.25));
    return new Workload.Job(
        "j%02d_%s_%s".formatted(number, kind.template(), kind.span().name()),
        "team%02d".formatted(number % TEAMS),
        sql,
        submitAtS);
  }
}
