package dev.payoutdb.simulation.experiments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.payoutdb.server.process.FailoverSimulator;
import java.util.ServiceLoader;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** The simulation as a real node runs it. */
class WarmUpFailoverTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void loadsAsAServiceAndSignsOffTheNextEpoch(int index) {
        FailoverSimulator simulator =
                ServiceLoader.load(FailoverSimulator.class).findFirst().orElseThrow();

        assertThatCode(() -> simulator.simulateFailover(index)).doesNotThrowAnyException();
    }

    @Test
    void stopsWhenItsThreadIsInterrupted() {
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(() -> new WarmUpFailover().simulateFailover(0))
                    .isInstanceOf(CancellationException.class);
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    @Test
    void discardsOnlyTheLogLinesOfItsOwnThread() throws InterruptedException {
        // First, because it awaits the initialization of SLF4J, which another test may have begun.
        new WarmUpFailover().simulateFailover(0);
        Logger logger = (Logger) LoggerFactory.getLogger(WarmUpFailoverTest.class);
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        appender.start();
        logger.addAppender(appender);
        logger.setAdditive(false);

        logger.error("simulated");
        Thread.ofPlatform().start(() -> logger.error("real")).join();

        assertThat(appender.list).extracting(ILoggingEvent::getMessage).containsExactly("real");
    }
}
