package tidewell.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Keeps the layers apart, whatever the module graph would allow. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("tidewell");

    private static final String[] DISPATCHER =
            packages("planner", "dispatch", "replication", "settlement", "catalog", "iec104", "dashboard", "node");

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
                .resideInAnyPackage("tidewell.planner", "tidewell.dispatch")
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

    private static String[] packages(String... modules) {
        return Arrays.stream(modules).map(module -> "tidewell." + module + "..").toArray(String[]::new);
    }
}
