package dev.payoutdb.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import dev.payoutdb.core.version.VersionGate;
import dev.payoutdb.core.version.VersionRange;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.server.node.state.StateStores;
import dev.payoutdb.server.node.state.StateTables;
import dev.payoutdb.server.node.state.store.PositionTable;
import dev.payoutdb.server.node.state.store.RowTable;
import dev.payoutdb.server.transport.NettyEventLoop;
import java.security.SecureRandom;
import java.time.Clock;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Timer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** The dependency rules of docs/contributing.md. They are here because this module has the whole product on its class path. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.payoutdb");

    /** The code that connects the protocol to the operating system. */
    private static final DescribedPredicate<JavaClass> ADAPTERS = resideInAnyPackage(
                    "..server.router.api..",
                    "..server.config",
                    "..server.coordinator.zookeeper",
                    "..server.gateway.http",
                    "..server.gateway.nacha",
                    "..server.logging",
                    "..server.process",
                    "..server.security",
                    "..server.transport",
                    "..storage.disk")
            .or(nameMatching(".*\\.storage\\.kv\\.(Rocks|Caching|Row|RunIndex|MappedRows|SortedRows|MergedCursor).*"))
            .or(belongToAnyOf(BankProviderConfig.class, BankProviderFactory.class, StateStores.class));

    /** The code that the simulation replays from a seed. A new package is included unless it is listed as an adapter. */
    private static final DescribedPredicate<JavaClass> PROTOCOL = resideInAnyPackage(
                    "dev.payoutdb.core..", "dev.payoutdb.storage..", "dev.payoutdb.server..")
            .and(DescribedPredicate.not(ADAPTERS))
            .as("are protocol code");

    private static final String NONDETERMINISTIC_CALLS =
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*"
                    + "|java\\.time\\..*\\.now\\(.*|java\\.lang\\.Math\\.random\\(.*|java\\.util\\.UUID\\.randomUUID\\(.*"
                    + "|java\\.util\\.(Splittable)?Random\\.<init>\\(\\)|.*\\.parallel(Stream)?\\(\\)"
                    + "|com\\.google\\.common\\.base\\.Stopwatch\\..*";

    @Test
    void modulesDependOnlyOnLowerModules() {
        layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("core")
                .definedBy("dev.payoutdb.core..")
                .layer("storage")
                .definedBy("dev.payoutdb.storage..")
                .layer("server")
                .definedBy("dev.payoutdb.server..")
                .layer("client")
                .definedBy("dev.payoutdb.client..")
                .layer("testbed")
                .definedBy("dev.payoutdb.testbed..")
                .layer("cli")
                .definedBy("dev.payoutdb.cli..")
                .whereLayer("core")
                .mayNotAccessAnyLayer()
                .whereLayer("client")
                .mayNotAccessAnyLayer()
                .whereLayer("storage")
                .mayOnlyAccessLayers("core")
                .whereLayer("server")
                .mayOnlyAccessLayers("core", "storage")
                .whereLayer("testbed")
                .mayOnlyAccessLayers("core", "storage", "server")
                .whereLayer("cli")
                .mayNotBeAccessedByAnyLayer()
                .check(CLASSES);
    }

    @Test
    void productionCommandsDoNotDependOnTheTestbed() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "..cli.audit..",
                        "..cli.bank..",
                        "..cli.csv..",
                        "..cli.deployment..",
                        "..cli.operator..",
                        "..cli.pay..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("dev.payoutdb.testbed..")
                .check(CLASSES);
    }

    /** The kinds of process meet only in the messages of {@code core}, and in {@code process}, which starts them. */
    @Test
    void processKindsDoNotDependOnEachOther() {
        LayeredArchitecture architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String kind : List.of("node", "witness", "gateway", "router", "coordinator")) {
            architecture
                    .layer(kind)
                    .definedBy("dev.payoutdb.server." + kind + "..")
                    .whereLayer(kind)
                    .mayNotAccessAnyLayer();
        }
        architecture.check(CLASSES);
    }

    /** The order is that of the table in docs/architecture.md. */
    @Test
    void nodePackagesDependOnlyOnLowerOnes() {
        List<List<String>> levels = List.of(
                List.of("state"),
                List.of("shard", "reads"),
                List.of("commit"),
                List.of("writes", "outbox", "replication", "admin", "configuration"),
                List.of("failover", "reconciliation", "payfiles"),
                List.of("degradation"));
        for (int level = 0; level < levels.size(); level++) {
            for (String name : levels.get(level)) {
                List<String> forbidden = levels.stream()
                        .skip(level)
                        .flatMap(List::stream)
                        .filter(other -> !other.equals(name))
                        .toList();
                noClasses()
                        .that()
                        .resideInAnyPackage(toNodePackages(List.of(name)))
                        .should()
                        .dependOnClassesThat()
                        .resideInAnyPackage(toNodePackages(forbidden))
                        .orShould()
                        .dependOnClassesThat()
                        .resideInAPackage("dev.payoutdb.server.node")
                        .check(CLASSES);
            }
        }
    }

    @Test
    void onlyTheStateUsesItsTables() {
        noClasses()
                .that()
                .resideOutsideOfPackage("..server.node.state..")
                .should()
                .dependOnClassesThat(belongToAnyOf(StateTables.class, RowTable.class, PositionTable.class))
                .check(CLASSES);
    }

    @Test
    void rulesWriteOnlyThroughTheTypedRows() {
        noClasses()
                .that()
                .resideInAnyPackage("..node.state.transitions..", "..node.state.legacy..")
                .should()
                .dependOnClassesThat(belongToAnyOf(StateTables.class, RowTable.class, PositionTable.class))
                .check(CLASSES);
    }

    /** So the code for the previous release is deleted by the next one, and no release talks to an older one than that. */
    @Test
    void versionGatesServeOnlyTheUpgradeFromThePreviousVersion() {
        VersionRange supported = VersionRange.SUPPORTED;

        assertThat(supported.newest() - supported.oldest()).isBetween(0, 1);
        assertThat(VersionGate.values())
                .as(
                        "Delete each gate of a version up to %s, with the code that runs while it is closed",
                        supported.oldest())
                .allMatch(gate -> !gate.isOpen(supported.oldest()) && gate.isOpen(supported.newest()));
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("dev.payoutdb.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void protocolUsesNoAdapterAndNoIoLibrary() {
        noClasses()
                .that(PROTOCOL)
                .should()
                .dependOnClassesThat(ADAPTERS.or(resideInAnyPackage(
                        "io.netty..",
                        "io.vertx..",
                        "org.apache.zookeeper..",
                        "org.rocksdb..",
                        "java.net..",
                        "java.nio.channels..",
                        "java.nio.file..")))
                .check(CLASSES);
    }

    @Test
    void protocolUsesNoThreadsSystemClockOrUnseededRandomness() {
        noClasses()
                .that(PROTOCOL)
                .should()
                .dependOnClassesThat(belongToAnyOf(
                        Thread.class,
                        Timer.class,
                        Executor.class,
                        Executors.class,
                        ExecutorService.class,
                        ForkJoinPool.class,
                        CompletableFuture.class,
                        Clock.class,
                        SecureRandom.class,
                        ThreadLocalRandom.class,
                        IdentityHashMap.class))
                .orShould()
                .callCodeUnitWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "the result differs between runs",
                        call -> call.getTarget().getFullName().matches(NONDETERMINISTIC_CALLS)))
                .check(CLASSES);
    }

    @Test
    void checkersShareNoCodeWithServer() {
        noClasses()
                .that()
                .resideInAnyPackage("..testbed.history", "..testbed.load", "..cli.audit")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("dev.payoutdb.server..", "dev.payoutdb.storage..")
                .check(CLASSES);
    }

    /** So the audit, which reads the bank through this package, shares the adapter with the gateway, and no rule about payouts. */
    @Test
    void bankAccessUsesOnlyTheAdapterInterface() {
        noClasses()
                .that()
                .resideInAPackage("..cli.bank")
                .should()
                .dependOnClassesThat(resideInAnyPackage("dev.payoutdb.server..", "dev.payoutdb.storage..")
                        .and(DescribedPredicate.not(belongToAnyOf(
                                BankProvider.class,
                                BankProviderConfig.class,
                                BankProviderFactory.class,
                                NettyEventLoop.class))))
                .check(CLASSES);
    }

    private static String[] toNodePackages(List<String> names) {
        return names.stream()
                .map(name -> "dev.payoutdb.server.node." + name + "..")
                .toArray(String[]::new);
    }
}
