package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The operators' requests that a primary has not answered yet. When it is deposed, it answers them all. */
public final class OpenAdminRequests {
    /** A listing that waits too long is dropped without a reply. Its router has given up long before this. */
    private static final long RETENTION_MS = 60_000;

    private final ShardContext context;
    private final SequencedSet<Request> requests = new LinkedHashSet<>();

    public OpenAdminRequests(ShardContext context, Scope scope) {
        this.context = context;
        scope.onClose(() -> List.copyOf(requests).forEach(Request::abort));
    }

    public Request openRequest(String router, Envelope envelope) {
        Request request = new Request(router, envelope);
        requests.add(request);
        while (request.openedAtMs - requests.getFirst().openedAtMs > RETENTION_MS) {
            requests.removeFirst();
        }
        return request;
    }

    /** One request, which gets one reply. */
    public final class Request {
        private final String router;
        private final Envelope envelope;
        private final long openedAtMs = context.getMonotonicMs();
        private boolean hasAppendedActions;

        private Request(String router, Envelope envelope) {
            this.router = router;
            this.envelope = envelope;
        }

        /** Actions are not safe to repeat, so the router must not pass them to the next primary from now on. */
        public void markActionsAppended() {
            hasAppendedActions = true;
        }

        public void sendReply(AdminReply.Builder reply) {
            if (requests.remove(this)) {
                reply.setOriginFingerprint(context.getState().getOriginFingerprint());
                context.send(router, Protos.createReply(envelope).setAdminReply(reply));
            }
        }

        /** Tells the router that the primary role is moving. It holds the request for the next primary, if that is safe. */
        public void abort() {
            sendReply(AdminReply.newBuilder()
                    .setResult(
                            hasAppendedActions
                                    ? AdminResults.create(
                                            Code.OUTCOME_UNKNOWN,
                                            "The primary was deposed before it committed the actions.")
                                    : AdminResults.create(Code.NOT_PRIMARY, "The primary role is moving.")));
        }
    }
}
