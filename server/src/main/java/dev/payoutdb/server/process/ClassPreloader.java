package dev.payoutdb.server.process;

import com.google.common.reflect.ClassPath;
import dev.payoutdb.core.Protos;
import dev.payoutdb.server.node.Node;
import dev.payoutdb.server.protocol.Scope;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a primary's classes on a follower, so that a failover does not wait for the JVM to read and verify them. See
 * journal/failover-speed.md.
 */
final class ClassPreloader {
    /** Leaves the CPU to a starting node's own work, and to that of other processes on its machine. */
    static final long DELAY_MS = 20_000;

    private static final Logger LOG = LoggerFactory.getLogger(ClassPreloader.class);
    private static final List<String> PACKAGE_NAMES =
            List.of(Node.class.getPackageName(), Scope.class.getPackageName(), Protos.class.getPackageName());

    private ClassPreloader() {}

    static void startLoading() {
        Thread.ofPlatform().daemon().name("class-preloader").start(ClassPreloader::loadClasses);
    }

    private static void loadClasses() {
        try {
            ClassPath classPath = ClassPath.from(ClassPreloader.class.getClassLoader());
            for (String packageName : PACKAGE_NAMES) {
                for (ClassPath.ClassInfo topLevelClass : classPath.getTopLevelClassesRecursive(packageName)) {
                    for (Class<?> member : topLevelClass.load().getNestMembers()) {
                        // Links the class. Initializing it on this thread could deadlock with the event loop.
                        var _ = member.getDeclaredConstructors();
                    }
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot preload the classes of packages={}. A failover will load them.", PACKAGE_NAMES, e);
        }
    }
}
