package dev.payoutdb.server.gateway.nacha;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;

/** Runs each operation of a fake server, and may fail, delay or interrupt it. */
interface FaultPoint {
    interface Operation<T> {
        T run() throws IOException;
    }

    FaultPoint NONE = new FaultPoint() {
        @Override
        public <T> T runOperation(Operation<T> operation) throws IOException {
            return operation.run();
        }
    };

    @CanIgnoreReturnValue
    <T> T runOperation(Operation<T> operation) throws IOException;
}
