package dev.payoutdb.server.logging;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.layout.TTLLLayout;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.Layout;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.nio.charset.StandardCharsets;
import org.slf4j.LoggerFactory;

/**
 * Configures Logback in code, which starts faster than XML. Commands and tests write warnings to standard error. The
 * environment variable {@code PAYOUTDB_LOG_LEVEL} overrides the level.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    private static final int QUEUED_EVENT_COUNT = 4_096;

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        setAppender(context, createConsoleAppender(context, new TTLLLayout(), "System.err"), Level.WARN);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Switches to JSON lines on standard output. A stalled reader loses lines, and never blocks an event loop. */
    public static void configureServer(String processName) {
        LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
        AsyncAppender appender = new AsyncAppender();
        appender.setContext(context);
        appender.setQueueSize(QUEUED_EVENT_COUNT);
        appender.setNeverBlock(true);
        appender.addAppender(createConsoleAppender(context, new JsonLayout(processName), "System.out"));
        appender.start();
        setAppender(context, appender, Level.INFO);
    }

    /** Writes the queued lines, for at most one second, and ends logging. */
    public static void stopLogging() {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    }

    private static void setAppender(LoggerContext context, Appender<ILoggingEvent> appender, Level defaultLevel) {
        Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.detachAndStopAllAppenders();
        root.addAppender(appender);
        // Libraries stay at WARN, because their debug output can contain request bodies and credentials.
        root.setLevel(Level.WARN);
        // These log stack traces at each ordinary reconnection. The coordinator logs the state of its quorum itself.
        context.getLogger("org.apache.zookeeper.server.quorum.QuorumCnxManager").setLevel(Level.ERROR);
        context.getLogger("org.apache.zookeeper.ClientCnxn").setLevel(Level.ERROR);
        context.getLogger("dev.payoutdb").setLevel(Level.toLevel(System.getenv("PAYOUTDB_LOG_LEVEL"), defaultLevel));
    }

    private static Appender<ILoggingEvent> createConsoleAppender(
            LoggerContext context, Layout<ILoggingEvent> layout, String target) {
        layout.setContext(context);
        layout.start();
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        encoder.setContext(context);
        encoder.setCharset(StandardCharsets.UTF_8);
        encoder.setLayout(layout);
        encoder.start();
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(context);
        appender.setTarget(target);
        appender.setEncoder(encoder);
        appender.start();
        return appender;
    }
}
