package dev.payoutdb.server.gateway.http;

import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.WriteGate;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;

/** Lets the I/O thread use a {@link WriteGate}, which belongs to the gateway's {@code loop}. */
record AsyncWriteGate(WriteGate gate, EventLoop loop) {
    /** Completes on {@code context}, and fails if the permission is denied. */
    Future<Void> requestPermission(Context context) {
        Promise<Void> permission = Promise.promise();
        loop.execute(() -> gate.requestPermission(permitted -> context.runOnContext(_ -> {
            if (permitted) {
                permission.complete();
            } else {
                permission.fail(WriteGate.DENIAL_REASON);
            }
        })));
        return permission.future();
    }

    void reportWritten() {
        loop.execute(gate::reportWritten);
    }
}
