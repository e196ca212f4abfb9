package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import dev.daybreak.api.Grants;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.disks.HeldDisks;
import dev.daybreak.coordinator.disks.SharedDisks;
import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.coordinator.disks.UnmarkedDiskException;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Traces;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.SharedExchange;
import dev.daybreak.plan.stage.Stager;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.iceberg.WrittenFiles;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.Room;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.store.Versions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a leader's blocking calls. Any number can run at once. */
public final class BlockingCalls {
  private static final Logger LOG = LoggerFactory.getLogger(BlockingCalls.class);
  private static final int MAX_LOGGED_BYTES = 64 << 10;
  private static final String PLANS = "/plans/";

  private final ObjectStore store;
  private final Publishing publishing;
  private final StateFolder state;
  private final Planning planning;
  private final Consumer<String> outputCheck;
  private final SharedDisks disks;
  private final OpenedUploads opened = new OpenedUploads();

  /** Takes a check that throws {@link JobException} for an output that may no longer be written. */
  public BlockingCalls(
      ObjectStore store, String stateUrl, Planning planning, Consumer<String> outputCheck) {
    this(store, new StateFolder(stateUrl, () -> {}), planning, outputCheck);
  }

  BlockingCalls(
      ObjectStore store, StateFolder state, Planning planning, Consumer<String> outputCheck) {
    this(store, state, planning, outputCheck, SharedDisks.none(store, state));
  }

  /** The same, where the state and the allowed local folders may come to be unmounted. */
  public BlockingCalls(
      ObjectStore store,
      StateFolder state,
      Planning planning,
      Consumer<String> outputCheck,
      SharedDisks disks) {
    this.disks = disks;
    this.outputCheck = outputCheck;
    this.store = store;
    this.publishing = new Publishing(store);
    this.state = state;
    this.planning = planning;
  }

  /** Never throws: a failure is a result. */
  public BlockingCall.Result run(BlockingCall call) {
    return run(call, () -> true);
  }

  /** The same for a leader that may be deposed, with a way to ask whether it still leads. */
  public BlockingCall.Result run(BlockingCall call, BooleanSupplier stillLeads) {
    try {
      return switch (call) {
        case BlockingCall.Pin pin -> pin(pin);
        case BlockingCall.Size size ->
            new BlockingCall.Sized(planning.tableBytes(size.submission(), size.grants()));
        case BlockingCall.Load load -> load(load);
        case BlockingCall.Advance advance -> advance(advance);
        case BlockingCall.SeeDisks see ->
            disks.reading(see.places(), null, () -> lookFor(see.unseen()));
        case BlockingCall.ListFiles list -> listFiles(list);
        case BlockingCall.Open open ->
            onDisk(
                open.url(),
                held -> IcebergUrl.is(open.url()) ? tables(held).open(open) : open(open));
        case BlockingCall.Publish publish when IcebergUrl.is(publish.url()) ->
            onDisk(
                publish.url(), held -> tables(held).publish(publish, () -> listedFiles(publish)));
        case BlockingCall.Inquire inquire when IcebergUrl.is(inquire.url()) ->
            TablePublishing.inquire(inquire);
        case BlockingCall.Clean clean when IcebergUrl.is(clean.url()) -> cleanTable(clean);
        case BlockingCall.Publish publish ->
            onDisk(publish.url(), _ -> publishing.publish(publish));
        case BlockingCall.Inquire inquire ->
            onDisk(inquire.url(), _ -> publishing.inquire(inquire, BlockingCall.Doubt.NONE));
        case BlockingCall.Abort abort -> onDisk(abort.url(), _ -> publishing.abort(abort));
        case BlockingCall.Clean clean -> disks.sweeping(clean.url(), _ -> clean(clean, stillLeads));
        case BlockingCall.Recall recall -> onDisk(recall.url(), held -> recall(recall, held));
      };
    } catch (UnmarkedDiskException e) {
      return new BlockingCall.Failed(ErrorCode.STORE_UNAVAILABLE, e.getMessage());
    } catch (JobException e) {
      return failed(e);
    } catch (StoreException e) {
      return failed(e.asJobException());
    } catch (RuntimeException | Error e) {
      LOG.error(
          "Job {}: {} failed",
          call.job(),
          call.getClass().getSimpleName(),
          Traces.withoutMessages(e));
      return new BlockingCall.Failed(ErrorCode.INTERNAL_ERROR, "A fault in the coordinator: " + e);
    }
  }

  /** A refusal is the job's only if the store serves this leader, whose keys may be out of date. */
  private BlockingCall.Failed failed(JobException failure) {
    if (failure.code() == ErrorCode.ACCESS_DENIED
        && failure.getCause() instanceof StoreException
        && !ObjectStores.isLocal(state.url())) {
      try {
        var _ = state.call(() -> store.list(state.url() + PLANS, 1));
      } catch (StoreException e) {
        return BlockingCall.Failed.of(e.asJobException());
      }
    }
    return BlockingCall.Failed.of(failure);
  }

  private BlockingCall.Result lookFor(@Nullable PinnedFile unseen) {
    return unseen != null && Versions.isUnchanged(store, unseen)
        ? new BlockingCall.InputSeen(unseen.url())
        : new BlockingCall.DisksSeen();
  }

  public SharedDisks disks() {
    return disks;
  }

  private <T> T onDisk(String url, Function<HeldDisks, T> call) {
    return disks.using(List.of(url), call);
  }

  /** Each write or delete rests on earlier calls, none of which may have met a bare mount point. */
  private TablePublishing tables(HeldDisks held) {
    Consumer<String> unmoved = _ -> held.requireUnmoved();
    return new TablePublishing(store, planning.catalog(), unmoved.andThen(outputCheck));
  }

  /** Pins a job's tables and plans its query, if this node has the disks that they lie on. */
  public Query compile(Submission job, Instant at, @Nullable Grants grants) {
    List<String> tables = job.tables().values().stream().map(TableDefinition::path).toList();
    Query query =
        onDisk(
            job.output(),
            _ -> disks.reading(tables, grants, () -> planning.compile(job, at, grants)));
    job.tables().values().stream()
        .filter(table -> !table.columns().isEmpty())
        .forEach(table -> disks.requireMarkedIfMountPoint(table.path()));
    job.tables()
        .forEach(
            (name, table) ->
                Optional.ofNullable(query.tables().get(name))
                    .filter(_ -> IcebergUrl.is(table.path()))
                    .ifPresent(pinned -> disks.requireMounted(pinned.files())));
    return query;
  }

  /** What was listed keeps its room until the plan is stored. */
  private BlockingCall.Pinned pin(BlockingCall.Pin pin) {
    Submission job = pin.submission();
    return Room.OF_PROCESS.keeping(
        requireNonNull(job.team()),
        () -> {
          Query query = compile(job, pin.at(), pin.grants());
          return new BlockingCall.Pinned(
              keep(pin.job(), query), InputDigest.of(job, job.output(), query));
        });
  }

  /** Encodes a value for the log. If it is large, it is in the state store when this returns. */
  public Blob keep(String job, Object value) {
    Blob blob = planning.aside(() -> Blob.of(value));
    return blob.size() <= MAX_LOGGED_BYTES ? blob : keepInStore(job, blob);
  }

  private Blob keepInStore(String job, Blob blob) {
    byte[] bytes = requireNonNull(blob.bytes());
    var _ = state.call(() -> store.put(plansOf(job) + blob.digest(), bytes, Condition.ALWAYS));
    return blob.elsewhere();
  }

  /** Deletes what {@link #keep} stored for a job. */
  public void discardPlans(String job) {
    store.list(plansOf(job), Integer.MAX_VALUE).forEach(object -> store.delete(object.url()));
  }

  /** The jobs for which {@link #keep} has stored anything that is still there. */
  public List<String> jobsWithPlans() {
    return store.list(state.url() + PLANS, Integer.MAX_VALUE).stream()
        .map(object -> object.url().split("/", -1))
        .map(segments -> segments[segments.length - 2])
        .distinct()
        .toList();
  }

  private <T> T read(String job, Blob blob, Class<T> type) {
    if (blob.bytes() != null) {
      return planning.aside(() -> blob.decode(type));
    }
    String url = plansOf(job) + blob.digest();
    return state
        .call(() -> store.get(url))
        .map(ObjectContent::bytes)
        .filter(bytes -> Stored.digest(bytes).equals(blob.digest()))
        .map(bytes -> planning.aside(() -> Stored.decode(bytes, type)))
        .orElseThrow(
            () ->
                new JobException(
                    ErrorCode.INTERNAL_ERROR,
                    "The job's plan at %s is missing or damaged. Submit it again.".formatted(url)));
  }

  private String plansOf(String job) {
    return state.url() + PLANS + job + "/";
  }

  private BlockingCall.Loaded load(BlockingCall.Load load) {
    Query query = read(load.job(), load.query(), Query.class);
    List<BlockingCall.PlannedStep> steps =
        load.steps().stream()
            .map(blob -> outlined(read(load.job(), blob, BlockingCall.LoggedStep.class), blob))
            .toList();
    return new BlockingCall.Loaded(
        query, planning.aside(() -> PlanSize.shorten(planning.explain(query))), steps);
  }

  private Step nextStep(BlockingCall.Advance advance) {
    Stager stager = planning.stager();
    Remainder before = advance.remainder();
    List<SharedExchange> offered = advance.offered();
    Remainder remainder =
        offered == null
            ? requireNonNull(before)
            : stager.start(advance.query()).offering(offered, before);
    Step step = stager.advance(advance.query(), remainder, advance.complete(), advance.pool());
    step.stages().forEach(stage -> PlanSize.check(stage.program()));
    Optional.ofNullable(step.remainder()).ifPresent(PlanSize::check);
    return step;
  }

  private BlockingCall.Advanced advance(BlockingCall.Advance advance) {
    Step step =
        planning.withinBudget(
            advance.team(),
            advance.job(),
            advance.query().tables().values(),
            () -> nextStep(advance));
    var logged = new BlockingCall.LoggedStep(step, advance.finished());
    return new BlockingCall.Advanced(
        step.stages().isEmpty() ? null : outlined(logged, keep(advance.job(), logged)));
  }

  private BlockingCall.PlannedStep outlined(BlockingCall.LoggedStep logged, Blob blob) {
    return new BlockingCall.PlannedStep(logged, blob, planning.aside(() -> outlines(logged)));
  }

  private List<BlockingCall.Outline> outlines(BlockingCall.LoggedStep logged) {
    return logged.step().stages().stream()
        .map(
            stage ->
                new BlockingCall.Outline(
                    stage.id(),
                    stage.label(),
                    PlanSize.shorten(planning.explain(stage)),
                    stage.inputs(),
                    stage.splits().size(),
                    SharedDigests.of(stage, logged.step())))
        .toList();
  }

  // A local upload is a folder beside its output. A link that is made later leads away from that
  // folder, so the upload is found to be gone, and the next one comes through these checks again.
  private BlockingCall.Opened open(BlockingCall.Open open) {
    String url = open.url();
    outputCheck.accept(url);
    String uploadId =
        opened.open(
            open,
            () ->
                open.replacing()
                    ? store.createReplacement(url, open.job())
                    : store.createUpload(url, open.job()));
    try {
      outputCheck.accept(url);
    } catch (JobException e) {
      store.abortUpload(url, uploadId);
      throw e;
    }
    return new BlockingCall.Opened(uploadId);
  }

  private BlockingCall.Result recall(BlockingCall.Recall recall, HeldDisks held) {
    if (!IcebergUrl.is(recall.url())) {
      return publishing.recall(recall);
    }
    return tables(held)
        .recall(
            recall,
            () ->
                recall.query() instanceof Blob query
                    ? requireNonNull(read(recall.job(), query, Query.class).output()).base()
                    : recall.atSubmission());
  }

  private BlockingCall.FilesListed listFiles(BlockingCall.ListFiles list) {
    UUID creationKey = list.mayBeRestored() ? UUID.randomUUID() : null;
    String request =
        list.request() == null ? null : Stored.digest(state.url() + " " + list.request());
    var files = new WrittenFiles(list.files().table(), list.files().splits(), creationKey, request);
    Blob blob = keepInStore(list.job(), planning.aside(() -> Blob.of(files)));
    return new BlockingCall.FilesListed(list.attempt(), blob.digest());
  }

  private WrittenFiles listedFiles(BlockingCall.Publish publish) {
    return read(
        publish.job(), new Blob(publish.upload().etags().getFirst(), null, 0), WrittenFiles.class);
  }

  /** The list of files goes first: without it, no leader that wakes late can commit them. */
  private BlockingCall.Cleaned cleanTable(BlockingCall.Clean clean) {
    if (clean.hasStoredPlans()) {
      discardPlans(clean.job());
    }
    return disks.sweeping(
        clean.url(),
        held -> {
          tables(held).clean(clean);
          return new BlockingCall.Cleaned();
        });
  }

  private @Nullable StoreException tryToAbort(String url, String uploadId) {
    try {
      store.abortUpload(url, uploadId);
      return null;
    } catch (StoreException e) {
      return e;
    }
  }

  private BlockingCall.Cleaned clean(BlockingCall.Clean clean, BooleanSupplier stillLeads) {
    opened.forget(clean.job());
    // One that the store has damaged must not keep the others open.
    List<StoreException> failures = tryToAbortAll(clean.url(), clean.uploadIds());
    if (clean.published() instanceof String uploadId) {
      discardReceipt(clean, uploadId);
    }
    if (clean.hasStoredPlans()) {
      discardPlans(clean.job());
    }
    if (clean.mayHaveStrays()) {
      // S3 does not tell whose an open upload is. But workers hear only of ids that are witnessed,
      // so one with parts is another writer's.
      List<String> strays =
          store.listUploads(clean.url()).stream()
              .filter(id -> !id.equals(clean.spared()) && !clean.uploadIds().contains(id))
              .filter(id -> !store.hasParts(clean.url(), id))
              .toList();
      // Invariant: it still led after the listing, so none of these is a later leader's.
      if (!strays.isEmpty() && !stillLeads.getAsBoolean()) {
        throw new StoreException(
            StoreException.Kind.TRY_AGAIN, "Its sweep is left to the next leader.");
      }
      failures.addAll(tryToAbortAll(clean.url(), opened.unusedAmong(clean.url(), strays)));
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return new BlockingCall.Cleaned();
  }

  private void discardReceipt(BlockingCall.Clean clean, String uploadId) {
    try {
      store.discardReceipt(clean.url(), uploadId);
    } catch (StoreException e) {
      LOG.warn("Job {} leaves an empty folder beside its output: {}", clean.job(), e.getMessage());
    }
  }

  private List<StoreException> tryToAbortAll(String url, List<String> uploadIds) {
    return uploadIds.stream()
        .flatMap(id -> Stream.ofNullable(tryToAbort(url, id)))
        .collect(toCollection(ArrayList::new));
  }
}
