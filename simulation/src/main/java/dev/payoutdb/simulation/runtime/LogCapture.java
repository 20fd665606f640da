package dev.payoutdb.simulation.runtime;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.MessageFormatter;

/** Sends the log lines of the production code to the trace of the simulation that runs on the calling thread. */
public final class LogCapture {
    private static final ThreadLocal<Trace> THREAD_TRACE = new ThreadLocal<>();

    static {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new TraceFilter());
    }

    private LogCapture() {}

    public static void setThreadTrace(Trace trace) {
        THREAD_TRACE.set(trace);
    }

    private static final class TraceFilter extends TurboFilter {
        @Override
        public FilterReply decide(
                Marker marker, Logger logger, Level level, String format, Object[] arguments, Throwable error) {
            Trace trace = THREAD_TRACE.get();
            if (trace != null && format != null && trace.isEnabled(Trace.Level.EVENTS)) {
                String line = MessageFormatter.basicArrayFormat(format, arguments);
                trace.write(Trace.Level.EVENTS, trace.getCurrentProcess(), level, line, error == null ? "" : error);
            }
            return FilterReply.DENY;
        }
    }
}
