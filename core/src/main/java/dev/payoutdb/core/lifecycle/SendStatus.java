package dev.payoutdb.core.lifecycle;

/** What this cluster has done to send a payout. It says nothing about the bank's result. */
public sealed interface SendStatus {
    /** Proven unsent, and waiting for a batch. */
    enum Queued implements SendStatus {
        INSTANCE
    }

    /** In a batch that has no outcome yet. */
    record InBatch(long batchPosition) implements SendStatus {}

    /** The batch may have sent it. Only a proof of the contrary returns it to the outbox. */
    record MaybeSent(long batchPosition) implements SendStatus {}

    /** In no batch, and never sent again. The bank may have it from another source. */
    enum Withheld implements SendStatus {
        INSTANCE
    }

    /** Proven unsent, and never sent. */
    enum Stopped implements SendStatus {
        INSTANCE
    }

    /** Returns the batch that may have sent the payout, or 0. */
    default long getBatchPosition() {
        return switch (this) {
            case InBatch(long position) -> position;
            case MaybeSent(long position) -> position;
            case Queued _, Withheld _, Stopped _ -> 0;
        };
    }

    /** Returns the status that no batch admits, and that keeps what is known about earlier sends. */
    default SendStatus leaveOutbox() {
        return switch (this) {
            case Queued _ -> Withheld.INSTANCE;
            case InBatch(long position) -> new MaybeSent(position);
            case MaybeSent _, Withheld _, Stopped _ -> this;
        };
    }
}
