package dev.payoutdb.server.process;

import com.google.common.reflect.ClassPath;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.runtime.EventLoop;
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
    /** These leave the CPU to a starting node's own work, and to that of other processes on its machine. */
    private static final long STANDBY_DELAY_MS = 8_000;

    private static final long REPLICA_DELAY_MS = 45_000;

    private static final Logger LOG = LoggerFactory.getLogger(ClassPreloader.class);
    private static final List<String> PACKAGE_NAMES =
            List.of(Node.class.getPackageName(), Scope.class.getPackageName(), Protos.class.getPackageName());

    private ClassPreloader() {}

    static void scheduleLoading(EventLoop loop, Node node) {
        loop.schedule(STANDBY_DELAY_MS, () -> {
            boolean isStandby = node.getStatus().getRole() == NodeStatus.Role.STANDBY;
            loop.schedule(isStandby ? 0 : REPLICA_DELAY_MS - STANDBY_DELAY_MS, ClassPreloader::startLoading);
        });
    }

    private static void startLoading() {
        // Initializes the hashing classes, which only a primary uses.
        var _ = PaymentHash.compute(PayoutRequest.getDefaultInstance());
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
