package dev.payoutdb.testbed.provider;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each accepted payout its result after {@code settlement_delay_ms}. It follows the log, so it goes on after a restart. */
final class Settler implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Settler.class);
    private static final long INTERVAL_MS = 100;
    private static final int PAGE_SIZE = 5_000;
    private static final int RETURN_CODE_NUMBER = 6;

    private final ReceiptLog log;
    private final SettingsFile settingsFile;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

    /** Only an earlier process can have settled the arrivals before this index. */
    private final int initialCount;

    private int nextIndex;

    Settler(ReceiptLog log, SettingsFile settingsFile) {
        this.log = log;
        this.settingsFile = settingsFile;
        initialCount = log.getReceiptCount();
        var _ = executor.scheduleWithFixedDelay(
                this::settleDuePayouts, INTERVAL_MS, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private void settleDuePayouts() {
        try {
            boolean hasMore = true;
            while (hasMore && nextIndex <= log.getLastAcceptedIndex() && !executor.isShutdown()) {
                hasMore = settlePage(settingsFile.getSettings());
            }
        } catch (IOException | CompletionException e) {
            LOG.error("Cannot settle the receipts from index={}", nextIndex, e);
        }
    }

    /** Returns whether the whole page was due. */
    private boolean settlePage(ProviderSettings settings) throws IOException {
        long dueAtMs = System.currentTimeMillis() - settings.settlementDelayMs();
        if (log.readRange(nextIndex, 1).getFirst().receivedAtMs() > dueAtMs) {
            return false;
        }
        List<LoggedReceipt> due = log.readRange(nextIndex, PAGE_SIZE).stream()
                .takeWhile(receipt -> receipt.receivedAtMs() <= dueAtMs)
                .toList();
        List<ReceiptLog.Arrival> events = new ArrayList<>();
        for (LoggedReceipt receipt : due) {
            if (receipt.result() instanceof ReceiptResult.Accepted
                    && (receipt.index() >= initialCount
                            || log.findResult(receipt).isEmpty())) {
                drawEvents(receipt.index(), settings)
                        .forEach(event -> events.add(new ReceiptLog.Arrival(receipt.payout(), event)));
            }
        }
        if (!events.isEmpty()) {
            Collections.shuffle(events);
            var _ = log.append(events).join();
        }
        nextIndex += due.size();
        return due.size() == PAGE_SIZE;
    }

    /** Returns the events of the arrival at {@code index}, beginning with its result. */
    static List<ReceiptResult> drawEvents(int index, ProviderSettings settings) {
        boolean isDeclined = ProviderApi.drawEvent(settings.declineProbability());
        List<ReceiptResult> events = new ArrayList<>();
        events.add(new ReceiptResult.Event(
                index, isDeclined ? ReceiptResult.Event.Kind.DECLINED : ReceiptResult.Event.Kind.PAID));
        if (ProviderApi.drawEvent(settings.repeatedEventProbability())) {
            events.add(events.getFirst());
            events.add(new ReceiptResult.Event(index, ReceiptResult.Event.Kind.ACCEPTED));
        }
        if (!isDeclined && ProviderApi.drawEvent(settings.returnProbability())) {
            events.add(new ReceiptResult.Returned(index, RETURN_CODE_NUMBER));
        } else if (!isDeclined && ProviderApi.drawEvent(settings.changeNoticeProbability())) {
            events.add(new ReceiptResult.Event(index, ReceiptResult.Event.Kind.CORRECTED));
        }
        return events;
    }

    @Override
    public void close() {
        executor.close();
    }
}
