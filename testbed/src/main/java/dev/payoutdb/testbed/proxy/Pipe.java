package dev.payoutdb.testbed.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a connection: a delay line from a source channel to a sink channel, which keeps the order of the
 * bytes and of the end of the stream. It is confined to the event loop of both channels.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which Link observes.
final class Pipe {
    /** The source is not read while this much is held. It plays the part of the TCP window. */
    static final int WINDOW_BYTES = 4 << 20;

    /** Timers fire on multiples of this, so that many pipes share one wakeup. See journal/fault-proxy.md. */
    private static final long TICK_NANOS = 250_000;

    private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    /** Under a bandwidth limit, one write carries at most this fraction of a second's bytes. */
    private static final int WRITES_PER_SECOND = 100;

    /** Bytes that were last transmitted at {@code sentNanos}, or the end of the stream if {@code bytes} is null. */
    private record Segment(@Nullable ByteBuf bytes, long sentNanos, int retainedBytes) {}

    private final EventLoop loop;
    private final Deque<Segment> segments = new ArrayDeque<>();
    private PipeCondition condition = PipeCondition.BLOCKED;
    private @Nullable Channel source;
    private @Nullable Channel sink;
    private @Nullable ScheduledFuture<?> timer;
    private long heldBytes;
    private long nextWriteNanos = System.nanoTime();
    private boolean sourceEnded;
    private boolean sinkClosed;

    Pipe(EventLoop loop) {
        this.loop = loop;
    }

    void setSource(Channel channel) {
        source = channel;
    }

    /** Nothing is written to {@code channel} before {@code firstWriteNanos}. */
    void setSink(Channel channel, long firstWriteNanos) {
        sink = channel;
        nextWriteNanos = firstWriteNanos;
        writeDueSegments();
    }

    PipeCondition getCondition() {
        return condition;
    }

    /** The new condition also applies to the bytes that are already held. */
    void setCondition(PipeCondition newCondition) {
        if (!newCondition.equals(condition)) {
            condition = newCondition;
            cancelTimer();
            writeDueSegments();
        }
    }

    /** Takes ownership of {@code bytes}. The caller calls {@link #writeDueSegments} after a series of reads. */
    void addBytes(ByteBuf bytes) {
        if (sourceEnded || sinkClosed) {
            bytes.release();
            return;
        }
        segments.add(new Segment(
                bytes,
                System.nanoTime() + condition.drawLossDelayNanos(ThreadLocalRandom.current()),
                bytes.capacity()));
        heldBytes += bytes.capacity();
        updateAutoRead();
    }

    /** Ends the stream: after the held bytes, or, with {@code dropHeldBytes}, in their place. */
    void endStream(boolean dropHeldBytes) {
        if (sourceEnded && (!dropHeldBytes || heldBytes == 0)) {
            return;
        }
        sourceEnded = true;
        if (dropHeldBytes) {
            releaseSegments();
        }
        if (!sinkClosed) {
            segments.add(new Segment(null, System.nanoTime(), 0));
            writeDueSegments();
        }
    }

    /** Discards what is held and all that the source still sends. */
    void onSinkClosed() {
        sinkClosed = true;
        releaseSegments();
        updateAutoRead();
    }

    /** Writes every segment that is due with one flush, and schedules the next. */
    void writeDueSegments() {
        Channel channel = sink;
        if (channel == null || timer != null || condition.blocked()) {
            return;
        }
        long nowNanos = System.nanoTime();
        boolean written = false;
        while (!segments.isEmpty() && channel.isWritable()) {
            Segment segment = segments.getFirst();
            long waitNanos =
                    Math.max(segment.sentNanos() + condition.delayNanos() - nowNanos, nextWriteNanos - nowNanos);
            if (waitNanos > 0) {
                scheduleTimer(nowNanos + waitNanos);
                break;
            }
            writeSegment(channel, segment, nowNanos);
            written = true;
        }
        updateAutoRead();
        if (written) {
            channel.flush();
        }
    }

    private void writeSegment(Channel channel, Segment segment, long nowNanos) {
        ByteBuf bytes = segment.bytes();
        if (bytes == null) {
            segments.removeFirst();
            channel.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            return;
        }
        int length = bytes.readableBytes();
        long bytesPerSecond = condition.bytesPerSecond();
        if (bytesPerSecond > 0) {
            length = Math.clamp(bytesPerSecond / WRITES_PER_SECOND, 1, Math.max(1, length));
            // Timer lateness is credited, up to one write interval, so that it does not lower the rate.
            long creditNanos = Math.min(nowNanos - nextWriteNanos, NANOS_PER_SECOND / WRITES_PER_SECOND);
            nextWriteNanos = nowNanos - creditNanos + length * NANOS_PER_SECOND / bytesPerSecond;
        }
        if (length < bytes.readableBytes()) {
            channel.write(bytes.readRetainedSlice(length));
        } else {
            segments.removeFirst();
            heldBytes -= segment.retainedBytes();
            channel.write(bytes);
        }
    }

    private void scheduleTimer(long dueNanos) {
        long tickNanos = Math.ceilDiv(dueNanos, TICK_NANOS) * TICK_NANOS;
        timer = loop.schedule(
                () -> {
                    timer = null;
                    writeDueSegments();
                },
                tickNanos - System.nanoTime(),
                TimeUnit.NANOSECONDS);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }

    private void releaseSegments() {
        cancelTimer();
        for (Segment segment : segments) {
            ByteBuf bytes = segment.bytes();
            if (bytes != null) {
                bytes.release();
            }
        }
        segments.clear();
        heldBytes = 0;
    }

    private void updateAutoRead() {
        boolean readable = heldBytes < WINDOW_BYTES;
        if (source != null && source.config().isAutoRead() != readable) {
            source.config().setAutoRead(readable);
        }
    }
}
