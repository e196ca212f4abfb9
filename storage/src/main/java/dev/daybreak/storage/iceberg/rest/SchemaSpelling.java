package dev.daybreak.storage.iceberg.rest;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.store.StoreException;
import java.util.Collections;
import java.util.function.Consumer;

/**
 * Makes all who create a REST catalog's schema at once agree on its letter case, so that the
 * catalog lets only one of them win. The first makes a hidden namespace that has its spelling.
 */
public record SchemaSpelling(CatalogClient client, String name) {
  private static final String KEY = "daybreak.spelling";

  private RestSchema hidden(int number) {
    return new RestSchema(client, Transit.hiddenFor(NameCase.fold(name) + " " + number));
  }

  /** Claims have even numbers. One that the catalog will not drop is spent once the next exists. */
  private int claim() {
    int number = 0;
    while (hidden(number + 1).ifAllowed().isPresent()) {
      number += 2;
    }
    return number;
  }

  /** The creation must look for the schema itself, since a claim goes once that exists. */
  public void agreeing(Consumer<String> creation, Attempt attempt) {
    attempt.confirm();
    try {
      creation.accept(agree());
    } catch (JobException taken) {
      release(attempt);
      throw taken;
    } catch (StoreException e) {
      if (Races.isDeclined(e)) {
        release(attempt);
      }
      throw e;
    }
    release(attempt);
  }

  private void release(Attempt attempt) {
    try {
      release(attempt.job());
    } catch (StoreException _) {
      attempt.askForSweep();
    }
  }

  private String agree() {
    RestSchema claim = hidden(claim());
    if (Races.refusalOf(() -> claim.create(Collections.singletonMap(KEY, name))) == null) {
      return name;
    }
    return claim
        .ifAllowed()
        .map(properties -> properties.get(KEY))
        .filter(NameCase.sameAs(name))
        .orElse(name);
  }

  /** Also drops the job's note of its request. */
  public void release(String job) {
    var _ = Races.refusalOf(RestSchema.noteOfCreation(client, job)::delete);
    int claim = claim();
    if (Races.refusalOf(hidden(claim)::delete) != null && hidden(claim).ifAllowed().isPresent()) {
      var _ = Races.refusalOf(() -> hidden(claim + 1).create(Collections.emptyMap()));
    }
  }
}
