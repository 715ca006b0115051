package io.twinlog.tools;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.simpleName;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The boundaries that let the simulator run the real code, and keep the checker independent of it. */
class LayeringTest {
    static final JavaClasses CODE = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.twinlog");

    static final DescribedPredicate<JavaClass> NODE_LOOP = resideInAnyPackage(
            "io.twinlog.ports..",
            "io.twinlog.storage..",
            "io.twinlog.cluster..",
            "io.twinlog.transactions..",
            "io.twinlog.node..");

    /**
     * The supply of memory has a thread that only maps and unmaps pages, and a spin gives way to another thread that is
     * in the middle of a table operation. No answer depends on either.
     */
    private static final DescribedPredicate<JavaClass> DETERMINISTIC = NODE_LOOP
            .or(resideInAnyPackage("io.twinlog.raft", "io.twinlog.protocol..", "io.twinlog.client.internal"))
            .and(not(simpleName("ChunkSupply").or(simpleName("Spin"))));

    private static final List<String> OUTSIDE_WORLD = List.of(
            "java.lang.System.nanoTime",
            "java.lang.System.currentTimeMillis",
            "java.lang.System.identityHashCode",
            "java.lang.Math.random",
            "java.lang.Thread",
            "java.time.Clock",
            "java.time.Instant.now",
            "java.util.Random.",
            "java.util.UUID.randomUUID",
            "java.util.Timer",
            "java.util.concurrent.ThreadLocalRandom",
            "java.util.concurrent.Executor",
            "java.util.concurrent.locks.",
            "java.security.SecureRandom",
            "java.io.File",
            "java.net.",
            "java.nio.channels.",
            "java.nio.file.",
            "io.netty.",
            "org.rocksdb.");

    @Test
    void raftDependsOnNothing() {
        classes()
                .that()
                .resideInAPackage("io.twinlog.raft")
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage("io.twinlog.raft", "java..", "org.jspecify..")
                .check(CODE);
    }

    @Test
    void theProtocolAndTheClientNeedNoLibrary() {
        classes()
                .that()
                .resideInAnyPackage("io.twinlog.protocol..", "io.twinlog.client..")
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        "io.twinlog.protocol..", "io.twinlog.client..", "java..", "javax.net..", "org.jspecify..")
                .check(CODE);
    }

    @Test
    void theCheckerSharesNothingWithTheStore() {
        noClasses()
                .that()
                .resideInAPackage("io.twinlog.checker..")
                .should()
                .dependOnClassesThat(
                        resideInAPackage("io.twinlog..").and(not(resideInAPackage("io.twinlog.checker.."))))
                .check(CODE);
    }

    @Test
    void theWorkloadKnowsOnlyWhatAClientKnows() {
        noClasses()
                .that()
                .resideInAPackage("io.twinlog.workload..")
                .should()
                .dependOnClassesThat(NODE_LOOP.or(
                        resideInAnyPackage("io.twinlog.server..", "io.twinlog.raft..", "io.twinlog.client.internal..")))
                .check(CODE);
    }

    @Test
    void loopCodeHasNoThreadsSocketsFilesClockOrRandomnessOfItsOwn() {
        noClasses()
                .that(DETERMINISTIC)
                .should()
                .accessTargetWhere(describe(
                        "is in the outside world",
                        (JavaAccess<?> access) -> OUTSIDE_WORLD.stream()
                                .anyMatch(access.getTarget().getFullName()::startsWith)))
                .check(CODE);
    }

    @Test
    void loopCodeAssignsNoStaticField() {
        fields().that()
                .areDeclaredInClassesThat(DETERMINISTIC)
                .and()
                .areStatic()
                // It is set once, by the simulator, and no node learns anything from it.
                .and()
                .doNotHaveFullName("io.twinlog.ports.Coverage.observer")
                .should()
                .beFinal()
                .check(CODE);
    }

    @Test
    void theNodeReachesTheRestOfTheServerOnlyThroughItsPorts() {
        noClasses()
                .that(NODE_LOOP)
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.twinlog.server..", "io.twinlog.client..")
                        .and(not(NODE_LOOP)))
                .check(CODE);
    }

    @Test
    void onlyTheClusterLayerKnowsRaftAndItKnowsNoTransactions() {
        noClasses()
                .that()
                .resideOutsideOfPackages("io.twinlog.raft", "io.twinlog.cluster..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.twinlog.raft")
                .check(CODE);
        noClasses()
                .that()
                .resideInAPackage("io.twinlog.cluster..")
                .should()
                .dependOnClassesThat(NODE_LOOP.and(not(
                        resideInAnyPackage("io.twinlog.cluster..", "io.twinlog.storage.offheap", "io.twinlog.ports"))))
                .check(CODE);
    }

    /** Members of these packages are public only for each other. */
    @Test
    void theInsideOfTheClusterLayerIsReachedOnlyThroughItsWaysIn() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.twinlog.cluster..")
                // This fixture rewrites the layer's stored formats.
                .and()
                .doNotHaveFullyQualifiedName("io.twinlog.simulation.OldFolders")
                .should()
                .dependOnClassesThat(resideInAPackage("io.twinlog.cluster.*")
                        .and(not(simpleName("Cluster")
                                .or(simpleName("SeatCommands"))
                                .or(simpleName("RestoreMark")))))
                .check(CODE);
    }
}
