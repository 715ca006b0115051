package io.twinlog.tools;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The layers of the whole project, as docs/architecture.md draws them. */
class ModulesTest {
    private static final Path ROOT = Path.of("../..");

    /** Each module, and those directly below it. It may also use whatever they may. */
    private static final Map<String, List<String>> BELOW = Map.ofEntries(
            Map.entry("protocol", List.of()),
            Map.entry("raft", List.of()),
            Map.entry("client", List.of("protocol")),
            Map.entry("registry", List.of("client")),
            Map.entry("ports", List.of("protocol")),
            Map.entry("storage", List.of("protocol")),
            Map.entry("cluster", List.of("ports", "raft", "storage")),
            Map.entry("transactions", List.of("cluster")),
            Map.entry("node", List.of("transactions")),
            // The server may use the client, as its HTTP gateway does.
            Map.entry("server", List.of("node", "client", "standby")),
            Map.entry("standby", List.of("client", "transactions")),
            Map.entry("launcher", List.of("server")),
            Map.entry("bench", List.of("launcher")),
            Map.entry("cli", List.of("bench", "agent", "management")),
            Map.entry("broker", List.of("registry")),
            Map.entry("agent", List.of("broker", "server")),
            Map.entry("management", List.of("broker", "server")),
            Map.entry("artemis", List.of("broker")),
            Map.entry("testing/bugs", List.of()),
            Map.entry("testing/checker", List.of()),
            Map.entry("testing/workload", List.of("client", "testing/checker")),
            Map.entry("testing/zones", List.of()),
            Map.entry(
                    "testing/simulation", List.of("node", "registry", "standby", "testing/workload", "testing/zones")),
            Map.entry("testing/measure", List.of("bench", "testing/zones")),
            Map.entry("testing/faults", List.of("broker", "testing/measure", "testing/workload")),
            Map.entry("testing/peers", List.of("testing/measure")),
            Map.entry("testing/tools", List.of("cli", "testing/faults", "testing/simulation")));

    private static final Pattern MODULE = Pattern.compile("<module>(.+)</module>");
    private static final Pattern OWN_PACKAGE = Pattern.compile("import (?:static )?io\\.twinlog\\.(\\w+)");
    private static final Pattern OWN_DEPENDENCY =
            Pattern.compile("<artifactId>twinlog-(\\w+)</artifactId>\\s*+(?!<scope>test|<description)");

    static List<String> modules() throws IOException {
        return found(MODULE, ROOT.resolve("pom.xml"));
    }

    /** It reads the sources, so that it also covers the modules which are built after this one. */
    @ParameterizedTest
    @MethodSource("modules")
    void aModuleUsesOnlyTheLayersBelowIt(String module) throws IOException {
        assertThat(BELOW).as("the table of layers").containsKey(module);
        Set<String> used = new TreeSet<>(found(OWN_DEPENDENCY, ROOT.resolve(module + "/pom.xml")));
        try (Stream<Path> files = Files.walk(ROOT.resolve(module + "/src/main/java"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                used.addAll(found(OWN_PACKAGE, file));
            }
        }
        assertThat(used)
                .isSubsetOf(withAllBelow(module).map(ModulesTest::packageOf).toList());
    }

    /** Commands and programs refer to each other, and their packages' names are in users' code, so they count as one. */
    @Test
    void noPackagesFormACycle() {
        slices().matching("io.twinlog.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(
                        resideInAPackage("io.twinlog.protocol"), resideInAPackage("io.twinlog.protocol.program"))
                .check(LayeringTest.CODE);
    }

    @Test
    void theCoreKnowsNoSocketsDatabaseOrCommandLine() {
        noClasses()
                .that(LayeringTest.NODE_LOOP)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty..", "org.rocksdb..", "picocli..")
                .check(LayeringTest.CODE);
    }

    @Test
    void theServerIsALibraryWithNoCommandLine() {
        noClasses()
                .that()
                .resideInAPackage("io.twinlog.server..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("picocli..")
                .orShould()
                .callMethod(System.class, "exit", int.class)
                .orShould()
                .callMethod(Runtime.class, "halt", int.class)
                .check(LayeringTest.CODE);
    }

    private static Stream<String> withAllBelow(String module) {
        return Stream.concat(Stream.of(module), BELOW.get(module).stream().flatMap(ModulesTest::withAllBelow));
    }

    private static String packageOf(String module) {
        return module.substring(module.indexOf('/') + 1);
    }

    private static List<String> found(Pattern pattern, Path file) throws IOException {
        List<String> names = new ArrayList<>();
        for (Matcher match = pattern.matcher(Files.readString(file)); match.find(); ) {
            names.add(match.group(1));
        }
        return names;
    }
}
