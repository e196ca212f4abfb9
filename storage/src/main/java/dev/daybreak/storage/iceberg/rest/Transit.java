package dev.daybreak.storage.iceberg.rest;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * A namespace that one try of a drop or a rename opens in a REST catalog, and moves its table or
 * view through. Its properties say what is to happen, so any leader can finish that.
 *
 * <p>Invariant: its name is never used again. So once it has been dropped, every request of that
 * try fails, however late it comes. And what lies in it is judged by its UUID before it goes on:
 * anything else is put back. One that the catalog will not drop is <em>spent</em>, and all that
 * comes into it is put back.
 *
 * <p>Invariant: a table that has left it has the job's receipt exactly if it got its new name.
 */
public record Transit(CatalogClient client, Namespace namespace, NameChange change, boolean spent) {
  private static final String SPENT = "daybreak.spent";
  private static final String PREFIX = "daybreak_transit_";
  private static final int DIGITS = 12;

  /**
   * It has digits for either name, for the try and, since 0.4.0 had none, perhaps for the change.
   */
  private static final Pattern NAME = Pattern.compile(PREFIX + "\\p{XDigit}{36}(\\p{XDigit}{8})?");

  /**
   * What has come of closing one.
   *
   * @param refusal why what it held could not go on
   * @param stuck whether that could not be put back either, and so is still there
   * @param heldAnother whether that was not the table that the statement saw
   */
  record Closed(@Nullable StoreException refusal, boolean stuck, boolean heldAnother) {}

  static boolean is(Namespace namespace) {
    return isName(namespace.toString());
  }

  public static boolean isName(String text) {
    return NAME.matcher(text).matches();
  }

  /** One that is hidden as a transit is, but has this one name for a text, and moves nothing. */
  static Namespace hiddenFor(String text) {
    return Namespace.of(PREFIX + "0000" + RestNames.digitsOf(text));
  }

  private static String digitsOf(@Nullable Object part) {
    return RestNames.digitsOf(String.valueOf(part)).substring(0, DIGITS);
  }

  /** 0.4.0 took the name as it is spelt. */
  private static String inAnyCase(@Nullable TableIdentifier name) {
    return NameCase.fold(String.valueOf(name));
  }

  /** It has yet to be opened. */
  static Transit forTry(CatalogClient client, NameChange change) {
    String name =
        PREFIX
            + digitsOf(inAnyCase(change.from()))
            + digitsOf(inAnyCase(change.to()))
            + digitsOf(UUID.randomUUID())
            + endingFor(change);
    return new Transit(client, Namespace.of(name), change, false);
  }

  private static String endingFor(NameChange change) {
    return digitsOf(change.job() + " " + change.uuid()).substring(0, 8);
  }

  void open() {
    schema().create(change.properties());
  }

  private RestSchema schema() {
    return new RestSchema(client, namespace);
  }

  /** Those that lead from or to any of these names, in any letter case. */
  public static List<Transit> of(CatalogClient client, TableIdentifier... names) {
    try {
      return list(client, null, names);
    } catch (StoreException e) {
      if (e.kind() != StoreException.Kind.REFUSED) {
        throw e;
      }
      return List.of();
    }
  }

  /** The same for a change's names. It knows its own even if the catalog keeps no properties. */
  static List<Transit> beside(CatalogClient client, NameChange change) {
    return list(client, change, change.from(), requireNonNullElse(change.to(), change.from()));
  }

  private static List<Transit> list(
      CatalogClient client, @Nullable NameChange own, TableIdentifier... names) {
    List<Transit> found = new ArrayList<>();
    for (Namespace namespace : client.namespaces(Namespace.empty()).orElse(List.of())) {
      String name = namespace.toString();
      if (is(namespace)
          && Stream.of(names)
              .flatMap(each -> Stream.of(inAnyCase(each), each.toString()))
              .map(Transit::digitsOf)
              .anyMatch(name::contains)
          && new RestSchema(client, namespace).get().orElse(null)
              instanceof Map<String, String> properties) {
        NameChange.of(properties)
            .or(() -> Optional.ofNullable(own).filter(change -> name.endsWith(endingFor(change))))
            .ifPresent(
                change ->
                    found.add(
                        new Transit(client, namespace, change, properties.containsKey(SPENT))));
      }
    }
    return found;
  }

  private RestNames names() {
    return new RestNames(client, change.kind());
  }

  private TableIdentifier place() {
    return TableIdentifier.of(namespace, change.from().name());
  }

  /** From here a table can only go back, so a late request to send it on fails. */
  private TableIdentifier wayBack() {
    return TableIdentifier.of(namespace, change.from().name() + "_back");
  }

  void enter() {
    names().rename(change.from(), place());
  }

  boolean isOpen() {
    return schema().get().isPresent();
  }

  boolean isOccupied() {
    return names().load(place()).isPresent() || names().load(wayBack()).isPresent();
  }

  /**
   * Sends on whatever it holds, and returns once a look has shown the namespace gone or spent.
   *
   * @param drop of the job that the transit is for. Without it, a table that is to be dropped stays
   *     for its own job, and keeps any other out meanwhile
   */
  Closed close(@Nullable RestDrop drop) {
    var closed = new AtomicReference<>(new Closed(null, false, false));
    var refusals = new AtomicInteger();
    Races.until(
        change.from().toString(),
        () -> {
          if (names().load(place()).orElse(null) instanceof RestNames.Entry held) {
            boolean another = spent || !held.uuid().equals(change.uuid());
            if (!another && change.to() == null && drop == null) {
              return true;
            }
            StoreException refusal = another ? null : Races.refusalOf(() -> forward(held, drop));
            boolean stuck =
                (another || refusal != null)
                    && staysAt(place(), another && !spent ? change.from() : wayBack());
            closed.set(new Closed(refusal, stuck, another));
            return stuck;
          }
          if (names().load(wayBack()).orElse(null) instanceof RestNames.Entry held) {
            if (held.receipts().has(change.job())) {
              var _ =
                  Races.refusalOf(
                      () -> names().setReceipts(wayBack(), held.receipts().undoing(change.job())));
              return false;
            }
            boolean stuck = staysAt(wayBack(), change.from());
            closed.updateAndGet(so -> new Closed(so.refusal, stuck, false));
            return stuck;
          }
          if (Races.refusalOf(schema()::delete) == null) {
            return !isOpen();
          }
          // The first refusal may be for a table that has just come in, and gone on since.
          if (refusals.incrementAndGet() < 2 && !spent) {
            return false;
          }
          if (!spent) {
            var _ = Races.refusalOf(() -> schema().set(SPENT, "true"));
          }
          return !isOccupied();
        });
    return requireNonNull(closed.get());
  }

  /** Renames it, and returns whether that was refused. */
  private boolean staysAt(TableIdentifier here, TableIdentifier next) {
    return Races.refusalOf(() -> names().rename(here, next)) != null
        && names().load(here).isPresent();
  }

  private void forward(RestNames.Entry held, @Nullable RestDrop drop) {
    if (!(change.to() instanceof TableIdentifier to)) {
      requireNonNull(drop).dropAt(place(), held.receipts());
      return;
    }
    if (!held.receipts().has(change.job())) {
      names().setReceipts(place(), held.receipts().and(change.job()));
    }
    names().rename(place(), to);
  }

  JobException stuck() {
    return new JobException(
        ErrorCode.OUTCOME_UNKNOWN,
        "What was %s is now in the namespace %s: the catalog would give it no other name. An operator can rename or drop it there."
            .formatted(change.from(), namespace));
  }
}
