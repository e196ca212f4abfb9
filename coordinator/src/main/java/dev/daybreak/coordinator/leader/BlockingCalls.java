package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Grants;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.disks.HeldDisks;
import dev.daybreak.coordinator.disks.SharedDisks;
import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.coordinator.disks.UnmarkedDiskException;
import dev.daybreak.coordinator.log.Action;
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
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.script.ViewQueries;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.folder.FolderGate;
import dev.daybreak.storage.iceberg.commit.WrittenFiles;
import dev.daybreak.storage.store.HeapBudget;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.store.Versions;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a leader's blocking calls. Any number can run at once. */
public final class BlockingCalls {
  private static final Logger LOG = LoggerFactory.getLogger(BlockingCalls.class);

  private final ObjectStore store;
  private final ObjectPublisher objects;
  private final StoredPlans plans;
  private final StateFolder state;
  private final Planning planning;
  private final Consumer<String> outputCheck;
  private final SharedDisks disks;
  private final LateUploads lateUploads = new LateUploads();
  private @Nullable ScriptCalls scripts;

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
    this.plans = new StoredPlans(store, state, planning);
    this.objects = new ObjectPublisher(store, plans, outputCheck);
    this.state = state;
    this.planning = planning;
  }

  /** Lets it run scripts. Call this before it is used. */
  public BlockingCalls with(ScriptPlanning scriptPlanning) {
    scripts = new ScriptCalls(scriptPlanning, plans);
    return this;
  }

  public ScriptCalls scripts() {
    return requireNonNull(scripts);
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
        case BlockingCall.Size size -> measure(size);
        case BlockingCall.Bind bind -> scripts().bind(bind, this::failed);
        case BlockingCall.ChangeCatalog change -> scripts().change(change, stillLeads);
        case BlockingCall.SweepCatalog sweep -> scripts().sweep(sweep);
        case BlockingCall.JudgeInputs inputs -> judge(inputs);
        case BlockingCall.Load load -> load(load);
        case BlockingCall.Advance advance -> advance(advance);
        case BlockingCall.SeeDisks see ->
            disks.reading(see.places(), null, () -> lookFor(see.unseen()));
        case BlockingCall.ListFiles list -> listFiles(list);
        case BlockingCall.ListFolder list -> onDisk(list.url(), held -> folders(held).list(list));
        case BlockingCall.Open open -> publishing(open.url(), to -> to.open(open));
        case BlockingCall.Publish publish ->
            publishing(publish.url(), to -> to.publish(publish, stillLeads));
        case BlockingCall.Inquire inquiry -> publishing(inquiry.url(), to -> to.inquire(inquiry));
        case BlockingCall.Recall recall ->
            onDisk(recall.url(), held -> tables(held).recall(recall));
        case BlockingCall.Abort abort -> onDisk(abort.url(), _ -> objects.abort(abort));
        case BlockingCall.Clean clean -> clean(clean, stillLeads);
      };
    } catch (StoredPlans.MissingException e) {
      return call instanceof BlockingCall.Load ? new BlockingCall.Lost(e.getMessage()) : failed(e);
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
        plans.requireServed();
      } catch (StoreException e) {
        return BlockingCall.Failed.of(e.asJobException());
      }
    }
    return BlockingCall.Failed.of(failure);
  }

  private BlockingCall.Result judge(BlockingCall.JudgeInputs inputs) {
    return disks.reading(
        inputs.places(),
        null,
        () -> {
          planning.requireReadable(inputs.tables(), inputs.grants());
          return new BlockingCall.InputsGranted(inputs.grants());
        });
  }

  private BlockingCall.Result lookFor(@Nullable PinnedFile unseen) {
    return unseen != null && Versions.isUnchanged(store, unseen)
        ? new BlockingCall.InputSeen(unseen.url())
        : new BlockingCall.DisksSeen();
  }

  public FolderGate folderGate() {
    return planning.folderGate();
  }

  public SharedDisks disks() {
    return disks;
  }

  private <T> T onDisk(String url, Function<HeldDisks, T> call) {
    return disks.using(List.of(url), call);
  }

  private BlockingCall.Result publishing(
      String url, Function<Publisher, BlockingCall.Result> call) {
    return onDisk(url, held -> call.apply(publisherOf(url, held)));
  }

  private Publisher publisherOf(String url, HeldDisks held) {
    return switch (Action.of(url)) {
      case Action.WriteObject _, Action.ReturnRows _ -> objects;
      case Action.RunScript _ -> throw new IllegalArgumentException("A script publishes nothing");
      case Action.WriteTable _ -> tables(held);
      case Action.WriteFolder _ -> folders(held);
    };
  }

  private TablePublisher tables(HeldDisks held) {
    return new TablePublisher(store, planning.catalog(), plans, checkOn(held));
  }

  private FolderPublisher folders(HeldDisks held) {
    return new FolderPublisher(store, plans, lateUploads, checkOn(held));
  }

  /** Each write or delete rests on earlier calls, none of which may have met a bare mount point. */
  private Consumer<String> checkOn(HeldDisks held) {
    Consumer<String> unmoved = _ -> held.requireUnmoved();
    return unmoved.andThen(outputCheck);
  }

  /** A table's list of files goes first: without it, no leader that wakes late can commit them. */
  private BlockingCall.Cleaned clean(BlockingCall.Clean clean, BooleanSupplier stillLeads) {
    if (clean.onlyLeftover() instanceof String digest) {
      plans.discard(clean.job(), digest);
      return new BlockingCall.Cleaned();
    }
    if (clean.hasStoredPlans() && Action.of(clean.url()).listsFiles()) {
      plans.discard(clean.job());
    }
    return disks.sweeping(
        clean.url(), held -> publisherOf(clean.url(), held).clean(clean, stillLeads));
  }

  public StoredPlans plans() {
    return plans;
  }

  /** Pins a job's tables and plans its query, if this node has the disks that they lie on. */
  public Query compile(Submission job, Instant at, @Nullable Grants grants) {
    return compile(job, at, grants, null);
  }

  private Query compile(
      Submission job, Instant at, @Nullable Grants grants, @Nullable Query earlier) {
    List<String> tables = job.tables().values().stream().map(TableDefinition::path).toList();
    Query query =
        onDisk(
            job.output(),
            _ ->
                disks.reading(
                    tables,
                    grants,
                    () ->
                        plans.unlogged().planning(() -> plan(job, at, grants, earlier), List::of)));
    disks.requireMounted(job.tables(), query.tables());
    return earlier == null ? query : Replanned.inPlaceOf(earlier, query);
  }

  private Query plan(Submission job, Instant at, @Nullable Grants grants, @Nullable Query earlier) {
    try {
      return earlier == null
          ? planning.compile(job, at, grants)
          : planning.compile(job, at, grants, earlier);
    } catch (JobException e) {
      var environment =
          new Environment(at, ZoneOffset.UTC, job.parameters(), Language.named(job.dialect()));
      if (scripts == null
          || !ViewQueries.mayExplain(
              e,
              job.tables().values().stream().map(TableDefinition::path),
              planning.catalog().exists(),
              () -> planning.aside(() -> environment.parse(job.sql())))) {
        throw e;
      }
      ScriptPlanning views = scripts.planning();
      Supplier<Query> plan =
          () -> views.planWithViews(new ScriptPlanning.Job(job, at, Map.of(), grants), e);
      return earlier == null ? plan.get() : Replanned.onTodaysDefinitions(earlier, plan);
    }
  }

  /** What was listed keeps its room until the plan is stored. */
  private BlockingCall.Pinned pin(BlockingCall.Pin pin) {
    Submission job = pin.submission();
    return HeapBudget.OF_PROCESS.keeping(
        requireNonNull(job.team()),
        () -> {
          Query earlier =
              pin.earlier() instanceof Blob blob ? plans.read(pin.job(), blob, Query.class) : null;
          Query query = compile(Seeds.seeded(job, pin.job()), pin.at(), pin.grants(), earlier);
          return new BlockingCall.Pinned(
              plans.keep(pin.job(), query), InputDigest.of(job, job.output(), query));
        });
  }

  private BlockingCall.Loaded load(BlockingCall.Load load) {
    Query query = plans.read(load.job(), load.query(), Query.class);
    List<BlockingCall.PlannedStep> steps =
        load.steps().stream()
            .map(
                blob -> outlined(plans.read(load.job(), blob, BlockingCall.LoggedStep.class), blob))
            .toList();
    String plan =
        !steps.isEmpty() && steps.getFirst().logged().plan() instanceof String logged
            ? logged
            : planning.aside(() -> PlanSize.shorten(planning.explain(query)));
    return new BlockingCall.Loaded(query, planning.aside(() -> InputSize.of(query)), plan, steps);
  }

  private BlockingCall.Sized measure(BlockingCall.Size size) {
    var ahead = new Lookahead(size);
    return size.submitted().script() == null
        ? ahead.ofQuery(
            () -> plan(ahead.submission(), size.now(), size.grants(), null),
            planning,
            scripts == null ? null : scripts.planning())
        : ahead.ofScript(scripts().planning());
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
    var logged =
        new BlockingCall.LoggedStep(
            step, advance.finished(), BlockingCall.LoggedStep.ENGINE, advance.plan());
    return new BlockingCall.Advanced(
        step.stages().isEmpty() ? null : outlined(logged, plans.keep(advance.job(), logged)));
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

  private BlockingCall.FilesListed listFiles(BlockingCall.ListFiles list) {
    // A copy of the pool has another state, and so does not take the original's commits for its
    // own.
    String request =
        list.request() == null ? null : Stored.digest(state.url() + " " + list.request());
    String sentKey =
        list.files().table().base() == null
            ? onDisk(list.url(), held -> tables(held).beginList(list.job(), list.url()))
            : null;
    var files =
        new WrittenFiles(list.files().table(), list.files().splits(), null, request, sentKey);
    Blob blob = plans.keepInStore(list.job(), planning.aside(() -> Blob.of(files)));
    return new BlockingCall.FilesListed(list.attempt(), blob.digest());
  }
}
