package dev.payoutdb.testbed.cluster;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;

/** The class-data-sharing archive of this JVM. Child JVMs with the same class path start faster with it. */
public final class ClassArchive {
    private ClassArchive() {}

    /** Returns the option for the archive that {@code bin/payoutdb} has prepared for nodes, if there is one. */
    static Optional<String> findNodeOption() {
        return Optional.ofNullable(System.getProperty("payoutdb.node_class_archive"))
                .map(path -> "-XX:SharedArchiveFile=" + path);
    }

    /** Returns the options that give a child JVM this JVM's archive, and the object layout that the archive requires. */
    public static List<String> getJvmOptions() {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option ->
                        option.startsWith("-XX:SharedArchiveFile=") || option.equals("-XX:+UseCompactObjectHeaders"))
                .toList();
    }
}
