package tidewell.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.simpleName;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidewell.node.runtime.ProcessClock;
import tidewell.node.runtime.RealMachine;
import tidewell.node.runtime.SerialLoop;
import tidewell.planner.KindExchange;
import tidewell.planner.Planner;
import tidewell.planner.tuning.SteeringRule;
import tidewell.replication.storage.FileDisk;
import tidewell.web.Request;
import tidewell.web.Router;

/** Keeps the layers apart, whatever the module graph would allow. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("tidewell");

    private static final String[] DISPATCHER = packages(
            "planner", "dispatch", "replication", "settlement", "catalog", "desk", "iec104", "dashboard", "node");

    /** Where protobuf puts its classes. */
    private static final String[] GENERATED = {"..wire", "tidewell.replication.format"};

    /** The architecture: each module, and the others that it uses. */
    private static final Map<String, String> USES = Map.ofEntries(
            // What all else builds on.
            entry("protocol", ""),
            entry("common", ""),
            entry("web", "common"),
            // The core, which runs in real and in virtual time alike.
            entry("agent", "protocol"),
            entry("planner", "protocol"),
            entry("dispatch", "protocol planner"),
            entry("replication", "protocol"),
            // What a cluster keeps.
            entry("settlement", "protocol common web"),
            entry("catalog", "protocol common replication"),
            // Its interfaces, and the process.
            entry("desk", "protocol common web replication settlement catalog"),
            entry("mqtt", "protocol common web"),
            entry("iec104", "protocol common web planner dispatch"),
            entry("dashboard", "protocol web planner dispatch"),
            entry(
                    "node",
                    "protocol common web planner dispatch replication settlement catalog desk mqtt iec104 dashboard"),
            // What runs beside a stock inverter, or a maker's cloud.
            entry("link", "protocol web"),
            entry("modbus", "protocol common web agent link"),
            entry("gateway", "protocol common web agent link"),
            // The proving ground.
            entry("scenario", "common"),
            entry("simulator", "protocol common web agent mqtt scenario"),
            entry("checker", "common scenario"),
            entry("drill", "common web scenario checker"),
            entry("lab", "protocol testkit common agent planner dispatch catalog scenario simulator checker"),
            entry("testkit", "protocol"),
            entry("cli", "common web node scenario drill"));

    /** The packages inside a module, lowest first. The module's own package stands above them all. */
    private static final Map<String, String> LAYERS = Map.ofEntries(
            entry(
                    "dispatch",
                    "notices host state fence overload peers shares replay planning records links reports "
                            + "verdict status lead"),
            entry("catalog", "directory change placement edit sync hosting lead"),
            entry("gateway", "journal api"),
            entry("modbus", "driver sunspec profile probe"),
            entry("replication", "model storage liveness raft"),
            entry("planner", "tuning estimate model limit survey proof steer split control verdict figures slow"),
            entry("settlement", "segment ledger query proof statement series export prequalify"));

    /** Maven would let a module reach whatever its dependencies depend on. */
    @Test
    void eachModuleUsesOnlyThoseNamedForIt() {
        assertThat(PRODUCT.stream().map(ArchitectureTest::moduleOf).distinct())
                .containsExactlyInAnyOrderElementsOf(USES.keySet());
        USES.forEach((module, used) -> noClasses()
                .that()
                .resideInAnyPackage(packages(module))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(packages(USES.keySet().stream()
                        .filter(other -> !other.equals(module)
                                && !List.of(used.split(" ", -1)).contains(other))
                        .toArray(String[]::new)))
                .check(PRODUCT));
    }

    @Test
    void aPackageUsesOnlyThoseBelowIt() {
        LAYERS.forEach((module, names) -> {
            String own = "tidewell." + module;
            List<String> layers = Stream.concat(
                            Stream.of(names.split(" ")).map(name -> own + "." + name), Stream.of(own))
                    .toList();
            assertThat(PRODUCT.that(resideInAPackage(own + "..").and(not(resideInAnyPackage(GENERATED)))).stream()
                            .map(JavaClass::getPackageName)
                            .distinct())
                    .containsExactlyInAnyOrderElementsOf(layers);
            for (int above = 1; above < layers.size(); above++) {
                noClasses()
                        .that()
                        .resideInAPackage(layers.get(above - 1))
                        .should()
                        .dependOnClassesThat()
                        .resideInAnyPackage(layers.subList(above, layers.size()).toArray(String[]::new))
                        .check(PRODUCT);
            }
        });
    }

    @Test
    void noPackagesFormACycle() {
        slices().matching("tidewell.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void theCoreHasNoRouteOrCommand() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("planner", "dispatch", "replication", "settlement", "catalog"))
                .should()
                .dependOnClassesThat(resideInAPackage("picocli..").or(belongToAnyOf(Router.class, Request.class)))
                .check(PRODUCT);
    }

    /** They must go on while a pool's thread is held up. */
    @Test
    void timersAndStreamsNeedNoPlanner() {
        noClasses()
                .that()
                .resideInAPackage("tidewell.dispatch.notices")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("tidewell.planner..")
                .check(PRODUCT);
    }

    @Test
    void theDispatcherNeverSeesTheSimulatorsTruth() {
        noClasses()
                .that()
                .resideInAnyPackage(DISPATCHER)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(packages("scenario", "simulator", "checker", "drill", "lab"))
                .check(PRODUCT);
    }

    @Test
    void onlyTheLabLeavesOutASteeringRule() {
        noClasses()
                .that()
                .resideOutsideOfPackages("tidewell.planner..", "tidewell.lab")
                .should()
                .dependOnClassesThat(belongToAnyOf(SteeringRule.class))
                .orShould()
                .callMethod(Planner.class, "createWithout", Set.class, KindExchange.class)
                .check(PRODUCT);
    }

    @Test
    void neitherTheCheckerNorTheSimulatorImportsTheDispatcher() {
        noClasses()
                .that()
                .resideInAnyPackage(packages("checker", "simulator", "scenario"))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(DISPATCHER)
                .check(PRODUCT);
    }

    @Test
    void theAgentNeedsOnlyTheProtocol() {
        classes()
                .that()
                .resideInAPackage("tidewell.agent..")
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        "tidewell.agent..", "tidewell.protocol..", "com.google.protobuf..", "java..", "org.jspecify..")
                .check(PRODUCT);
    }

    @Test
    void theStateMachinesHaveNoSocketThreadOrClock() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "tidewell.agent",
                        "tidewell.planner..",
                        "tidewell.dispatch..",
                        "tidewell.replication..",
                        "tidewell.simulator")
                .and()
                .haveNameNotMatching(".*\\.(FileJournal|PoolJournals|FileDisk)(\\$.*)?")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..")
                .orShould()
                .dependOnClassesThat()
                .areAssignableTo(Thread.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(PRODUCT);
    }

    /** Routes and commands are left out, since they block on their callers' threads. So are the ledger's secrets. */
    @Test
    void theNodesCoreHasNoClockThreadSocketOrChanceButItsMachines() {
        var core = resideInAnyPackage(
                        "tidewell.catalog..",
                        "tidewell.dispatch.shares",
                        "tidewell.settlement.ledger",
                        "tidewell.node.api",
                        "tidewell.node.clock",
                        "tidewell.node.pool")
                .or(nameMatching(
                        ".*\\.(NodeCore|CatalogRunner|Archive|DiskWatch|NodePeers|Calls|StrangerFilter)(\\$.*)?"))
                .and(not(nameMatching(".*(Route|PoolFinder)(\\$.*)?")));
        noClasses()
                .that(core)
                .should()
                .dependOnClassesThat(resideInAPackage("io.netty..")
                        .or(belongToAnyOf(
                                Thread.class,
                                Executors.class,
                                ThreadLocalRandom.class,
                                SerialLoop.class,
                                FileDisk.class,
                                ProcessClock.class,
                                RealMachine.class)))
                .orShould()
                .callMethodWhere(target(owner(assignableTo(System.class)
                                .or(assignableTo(Instant.class))
                                .or(assignableTo(CompletableFuture.class))))
                        .and(target(nameMatching(
                                "nanoTime|currentTimeMillis|now|orTimeout|completeOnTimeout|delayedExecutor"))))
                .check(PRODUCT);
        noClasses()
                .that(core.and(not(simpleName("PoolLedger"))))
                .should()
                .dependOnClassesThat()
                .areAssignableTo(SecureRandom.class)
                .check(PRODUCT);
    }

    private static String moduleOf(JavaClass type) {
        return type.getPackageName().split("\\.", -1)[1];
    }

    private static String[] packages(String... modules) {
        return Arrays.stream(modules).map(module -> "tidewell." + module + "..").toArray(String[]::new);
    }
}
