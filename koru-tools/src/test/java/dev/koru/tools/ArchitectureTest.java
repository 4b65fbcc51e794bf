package dev.koru.tools;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.koru.gate.detector.DetectorSet;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.FindingQueue;
import dev.koru.protocol.wire.GateStep;
import dev.koru.runtime.LocalDisk;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.koru");

    @Test
    void serverLogicTakesTimeThreadsAndRandomnessFromItsEnvironment() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "dev.koru.consensus..",
                        "dev.koru.count..",
                        "dev.koru.gate..",
                        "dev.koru.ingest..",
                        "dev.koru.controller..",
                        "dev.koru.gateway..")
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(
                        Thread.class, Executors.class, Files.class, LocalDisk.class, java.security.SecureRandom.class)
                .orShould()
                .callConstructor(java.util.Random.class)
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty..", "dev.koru.netty..")
                .check(CLASSES);
    }

    @Test
    void onlyTheToolsDependOnTheSimulator() {
        noClasses()
                .that()
                .resideOutsideOfPackages(
                        "dev.koru.tools..", "dev.koru.benchmark..", "dev.koru.simulator..", "dev.koru.testkit..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "dev.koru.tools..", "dev.koru.benchmark..", "dev.koru.simulator..", "dev.koru.testkit..")
                .check(CLASSES);
    }

    @Test
    void rolesDoNotDependOnEachOther() {
        slices().matching("dev.koru.(*)..")
                .that(describe(
                        "are roles",
                        slice -> Set.of("controller", "gateway", "ingest", "agent")
                                .contains(slice.getNamePart(1))))
                .should()
                .notDependOnEachOther()
                .check(CLASSES);
    }

    @Test
    void theGatePerformsNoInputOrOutput() {
        noClasses()
                .that()
                .resideInAnyPackage("dev.koru.count..", "dev.koru.gate..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("dev.koru.runtime..", "java.net..", "java.nio.file..")
                .check(CLASSES);
    }

    @Test
    void theGatesPackagesDependOnlyOnLowerLayers() {
        List<String> layers = List.of(
                "design",
                "experiment",
                "state",
                "explanation",
                "detector",
                "step",
                "scheduler",
                "stage",
                "site",
                "rollout",
                "offline");
        for (int index = 0; index < layers.size() - 1; index++) {
            noClasses()
                    .that()
                    .resideInAPackage("dev.koru.gate." + layers.get(index) + "..")
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(layers.stream()
                            .skip(index + 1)
                            .map(layer -> "dev.koru.gate." + layer + "..")
                            .toArray(String[]::new))
                    .check(CLASSES);
        }
    }

    @Test
    void onlyTheSchedulerAssignsArms() {
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.koru.gate.scheduler")
                .and()
                .doNotBelongToAnyOf(Assignments.class)
                .should()
                .accessTargetWhere(describe(
                        "assigns an arm",
                        access -> access.getTargetOwner().isEquivalentTo(Assignments.class)
                                && access.getName().matches("(set|resume)\\w+Arm|addCanary")))
                .check(CLASSES);
    }

    @Test
    void detectorsReturnTheirFindingsInsteadOfQueuingThem() {
        noClasses()
                .that()
                .resideInAPackage("dev.koru.gate.detector..")
                .and()
                .doNotBelongToAnyOf(DetectorSet.class)
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(FindingQueue.class, GateStep.class)
                .check(CLASSES);
    }

    @Test
    void theHistoryCheckerSharesNoLogicWithWhatItChecks() {
        noClasses()
                .that()
                .resideInAPackage("dev.koru.simulator.history..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "dev.koru.consensus..",
                        "dev.koru.count..",
                        "dev.koru.gate..",
                        "dev.koru.ingest..",
                        "dev.koru.controller..",
                        "dev.koru.gateway..",
                        "dev.koru.agent..")
                .check(CLASSES);
    }
}
