package dev.daybreak.bench;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.table.TableSchema;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules that keep the scheduler's policies off the state that its promises rest on. */
class SchedulerArchitectureTest {
  private static final String ROOT = "dev.daybreak.scheduler";

  /** Every other package below the root is policy. */
  private static final Predicate<JavaClass> SAFETY =
      resideInAnyPackage(ROOT + ".core", ROOT + ".lineage", ROOT + ".membership", ROOT + ".blame");

  private static final Predicate<JavaClass> POLICY =
      SAFETY.negate().and(type -> type.getPackageName().startsWith(ROOT + "."));

  /** All that a policy may do to that state. A bad order costs time, and breaks no promise. */
  private static final Set<String> ORDERS =
      Set.of(
          "Attempts.handOut",
          "Attempts.instruct",
          "Attempts.setPriority",
          "Attempts.yieldStore",
          "Attempts.recall",
          "Attempts.cancel",
          "Attempts.writeOff",
          "Runs.copy",
          "Runs.drop",
          "Jobs.reorder",
          "Jobs.team",
          "Probes.timeDisk",
          "Quarantine.impose",
          "Quarantine.tryReleaseOne",
          "SharedStages.tryGiveWay",
          "Pacer.charge",
          "State.newId");

  private static final Pattern CHANGES =
      Pattern.compile("(add|put|remove|retain|clear|compute|merge|poll|set|flip|xor).*");
  private static final Pattern READ_ONLY = Pattern.compile("unmodifiable.*|toList|copyOf");

  private static final JavaClasses ALL =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(ROOT);

  @Test
  void policySetsNoFieldThatSafetyRestsOn() {
    assertThat(code(POLICY).flatMap(unit -> unit.getFieldAccesses().stream()))
        .filteredOn(access -> isWrite(access) && SAFETY.test(access.getTargetOwner()))
        .isEmpty();
  }

  @Test
  void policyChangesThatStateOnlyByOrders() {
    assertThat(
            code(POLICY)
                .flatMap(SchedulerArchitectureTest::callees)
                .filter(callee -> SAFETY.test(callee.getOwner()) && mutates(callee, SAFETY))
                .map(SchedulerArchitectureTest::name)
                .distinct())
        .contains("Attempts.handOut")
        .isSubsetOf(ORDERS);
  }

  @Test
  void policySeesItsCollectionsThroughViews() {
    assertThat(ALL.stream().filter(SAFETY).flatMap(type -> type.getFields().stream()))
        .filteredOn(
            field -> isCollection(field) && field.getModifiers().contains(JavaModifier.PUBLIC))
        .isNotEmpty()
        .allMatch(SchedulerArchitectureTest::isView);
  }

  @Test
  void whatReadsAsATestChangesNothing() {
    assertThat(
            code(_ -> true)
                .filter(unit -> unit.getRawReturnType().isEquivalentTo(boolean.class))
                .filter(unit -> !unit.getName().startsWith("try") && mutates(unit, _ -> true))
                .map(SchedulerArchitectureTest::name))
        .as("Split these in two, or name them try...")
        .isEmpty();
  }

  @Test
  void nothingThatTheStateHoldsKnowsOfIt() {
    JavaClass state = ALL.get(ROOT + ".core.State");
    Set<JavaClass> held = new HashSet<>();
    collectDependencies(state, held);

    assertThat(held).contains(ALL.get(ROOT + ".lineage.Job")).doesNotContain(state);
  }

  private static void collectDependencies(JavaClass type, Set<JavaClass> reached) {
    for (var dependency : type.getDirectDependenciesFromSelf()) {
      JavaClass target = dependency.getTargetClass();
      if (target.getPackageName().startsWith(ROOT) && reached.add(target)) {
        collectDependencies(target, reached);
      }
    }
  }

  @Test
  void itKnowsNoOperatorsSinksOrTables() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Node.class, Sink.class, TableSchema.class)
        .check(ALL);
  }

  private static Stream<JavaCodeUnit> code(Predicate<JavaClass> owners) {
    return ALL.stream().filter(owners).flatMap(type -> type.getCodeUnits().stream());
  }

  private static Stream<JavaMethod> callees(JavaCodeUnit unit) {
    return Stream.concat(
            unit.getMethodCallsFromSelf().stream().map(call -> call.getTarget().resolveMember()),
            unit.getMethodReferencesFromSelf().stream().map(ref -> ref.getTarget().resolveMember()))
        .flatMap(method -> method.stream())
        .filter(method -> method.getOwner().getPackageName().startsWith(ROOT));
  }

  /** Whether it, or anything that it calls, changes a field of those classes. */
  private static boolean mutates(JavaCodeUnit unit, Predicate<JavaClass> owners) {
    Set<JavaCodeUnit> reached = new HashSet<>();
    collect(unit, reached);
    return reached.stream().anyMatch(each -> mutatesItself(each, owners));
  }

  private static void collect(JavaCodeUnit unit, Set<JavaCodeUnit> reached) {
    if (reached.add(unit)) {
      callees(unit).forEach(callee -> collect(callee, reached));
    }
  }

  /** Class files do not say on what a call is made, so a collection's field stands for that. */
  private static boolean mutatesItself(JavaCodeUnit unit, Predicate<JavaClass> owners) {
    boolean changesACollection =
        unit.getAccessesFromSelf().stream()
            .anyMatch(
                access ->
                    isCollection(access.getTargetOwner())
                        && CHANGES.matcher(access.getName()).matches());
    return unit.getFieldAccesses().stream()
        .filter(access -> owners.test(access.getTargetOwner()))
        .anyMatch(
            access ->
                isWrite(access)
                    || (changesACollection
                        && access
                            .getTarget()
                            .resolveMember()
                            .filter(field -> isCollection(field) && !isView(field))
                            .isPresent()));
  }

  private static boolean isView(JavaField field) {
    return field.getModifiers().contains(JavaModifier.FINAL)
        && field.getAccessesToSelf().stream()
            .filter(SchedulerArchitectureTest::isWrite)
            .allMatch(
                write ->
                    write.getOrigin().getMethodCallsFromSelf().stream()
                        .anyMatch(call -> makesViewFor(call, write)));
  }

  /** The formatter may put a field's value on the line after it. */
  private static boolean makesViewFor(JavaAccess<?> call, JavaAccess<?> write) {
    int lines = call.getLineNumber() - write.getLineNumber();
    return (lines == 0 || lines == 1) && READ_ONLY.matcher(call.getName()).matches();
  }

  private static boolean isWrite(JavaFieldAccess access) {
    return access.getAccessType() == JavaFieldAccess.AccessType.SET;
  }

  private static boolean isCollection(JavaField field) {
    return isCollection(field.getRawType());
  }

  private static boolean isCollection(JavaClass type) {
    return Stream.of(Collection.class, Map.class, BitSet.class).anyMatch(type::isAssignableTo);
  }

  private static String name(JavaCodeUnit unit) {
    return unit.getOwner().getSimpleName() + "." + unit.getName();
  }
}
