package dev.payoutdb.server.router;

import dev.payoutdb.core.AdminRequests;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.ReadCluster;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.protocol.RelayNetwork;
import dev.payoutdb.server.protocol.RequestIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Sends operators' requests to nodes and coordinators. */
final class ControlClient {
    private static final long PRIMARY_RETRY_MS = 100;
    private static final long LISTING_RESEND_MS = 2_000;
    private static final long COORDINATOR_RETRY_MS = 750;

    private static final CoordinatorRequest READ_SITES = CoordinatorRequest.newBuilder()
            .setReadCluster(ReadCluster.newBuilder().setThroughQuorumWrite(true).setSiteRecords(true))
            .build();

    /** One request, with all its attempts. */
    private abstract class Call<T> {
        final int shard;
        /** A request that changes state was sent. */
        boolean outcomeUnknown;
        /** The reason that the last refusal gave. */
        String refusalMessage = "";

        Blocker refusalBlocker = Blocker.NO_BLOCKER;

        private final List<Long> attemptIds = new ArrayList<>();
        private final Consumer<Result<T>> callback;
        private Cancellable timeout = () -> {};
        private Cancellable retry = () -> {};

        Call(int shard, Consumer<Result<T>> callback) {
            this.shard = shard;
            this.callback = callback;
        }

        abstract void sendAttempt();

        abstract void receiveReply(Envelope reply);

        void start(String target, long timeoutMs) {
            timeout = environment.loop().schedule(timeoutMs, () -> {
                String message = refusalMessage.isEmpty()
                        ? "No reply from %s within timeoutMs=%d.".formatted(target, timeoutMs)
                        : "Refused by %s for timeoutMs=%d. %s".formatted(target, timeoutMs, refusalMessage);
                finish(new Result.Failure<>(RouterError.createRefusal(
                                ErrorCode.SHARD_UNAVAILABLE, message, outcomeUnknown, environment.random())
                        .withBlocker(refusalBlocker)));
            });
            sendAttempt();
        }

        void send(String peer, Envelope.Builder envelope) {
            long requestId = requestIds.takeId();
            attemptIds.add(requestId);
            calls.put(requestId, this);
            environment
                    .network()
                    .send(peer, envelope.setShard(shard).setRequestId(requestId).build());
        }

        /** The peer rejected one attempt. Another attempt may have been committed. */
        void rejectRequest(RouterError error) {
            finish(new Result.Failure<>(outcomeUnknown && attemptIds.size() > 1 ? error.withUnknownOutcome() : error));
        }

        void scheduleAttempt(long delayMs) {
            retry.cancel();
            retry = environment.loop().schedule(delayMs, this::sendAttempt);
        }

        void finish(Result<T> result) {
            timeout.cancel();
            retry.cancel();
            attemptIds.forEach(calls::remove);
            payFileCalls.remove(this);
            callback.accept(result);
        }
    }

    private final Environment environment;
    private final NodeDirectory directory;
    private final Map<Long, Call<?>> calls = new HashMap<>();
    private final Set<Call<?>> payFileCalls = new LinkedHashSet<>();
    private final RequestIds requestIds;
    /** Counts unanswered attempts, so that the next call begins with the coordinator that last answered. */
    private int coordinatorOffset;

    ControlClient(Environment environment, NodeDirectory directory) {
        this.environment = environment;
        this.directory = directory;
        this.requestIds = new RequestIds(environment.createRandomId());
    }

    void receiveReply(Envelope reply) {
        Call<?> call = calls.remove(reply.getRequestId());
        if (call != null) {
            call.receiveReply(reply);
        }
    }

    /** Payouts wait for these requests, so a new primary gets them at once. */
    void resendPayFileRequests(int shard) {
        payFileCalls.stream().filter(call -> call.shard == shard).forEach(call -> call.scheduleAttempt(0));
    }

    void sendToPrimary(int shard, AdminRequest original, long timeoutMs, Consumer<Result<AdminReply>> callback) {
        AdminRequest request = original.getPayFile().hasSeal()
                ? original.toBuilder()
                        .setPayFile(original.getPayFile().toBuilder().setRequestId(environment.createRandomId()))
                        .build()
                : original;
        new Call<AdminReply>(shard, callback) {
            @Override
            void sendAttempt() {
                if (request.hasPayFile()) {
                    payFileCalls.add(this);
                }
                String path = directory.findPrimaryPath(shard);
                if (path == null) {
                    scheduleAttempt(PRIMARY_RETRY_MS);
                    return;
                }
                if (RelayNetwork.isRelayed(path) && !AdminRequests.mayRelay(request)) {
                    finish(new Result.Failure<>(createRelayRefusal(shard, outcomeUnknown)));
                    return;
                }
                send(path, Envelope.newBuilder().setAdminRequest(request));
                if (AdminRequests.isListing(request) || request.hasPayRun() || request.hasPayFile()) {
                    scheduleAttempt(LISTING_RESEND_MS);
                }
                outcomeUnknown = !AdminRequests.isListing(request);
            }

            @Override
            void receiveReply(Envelope reply) {
                AdminResult result = reply.getAdminReply().getResult();
                switch (result.getCode()) {
                    case NOT_PRIMARY -> {
                        refusalMessage = result.getMessage();
                        refusalBlocker = result.getBlocker();
                        directory.refreshShard(shard);
                        scheduleAttempt(PRIMARY_RETRY_MS);
                    }
                    case TOKEN_LOST -> rejectRequest(RouterError.createTokenLost(shard, result.getLedgerEpoch()));
                    case TOKEN_INVALID -> rejectRequest(RouterError.createInvalidToken(shard));
                    case TOKEN_NOT_REACHED ->
                        rejectRequest(RouterError.createRefusal(
                                ErrorCode.TOKEN_NOT_REACHED,
                                "The primary of shard " + shard + " has not reached the session token.",
                                false,
                                environment.random()));
                    default -> finish(new Result.Success<>(reply.getAdminReply()));
                }
            }
        }.start("the primary of shard " + shard, timeoutMs);
    }

    private RouterError createRelayRefusal(int shard, boolean outcomeUnknown) {
        String message =
                "This router reaches the primary of shard %d only through a gateway, which does not relay this request. Send it to another router."
                        .formatted(shard);
        return RouterError.createRefusal(ErrorCode.SHARD_UNAVAILABLE, message, outcomeUnknown, environment.random());
    }

    void sendToNode(String nodeName, AdminRequest request, long timeoutMs, Consumer<Result<AdminReply>> callback) {
        new Call<AdminReply>(environment.getTopology().getProcess(nodeName).shard(), callback) {
            @Override
            void sendAttempt() {
                outcomeUnknown = !AdminRequests.isListing(request);
                send(nodeName, Envelope.newBuilder().setAdminRequest(request));
            }

            @Override
            void receiveReply(Envelope reply) {
                finish(new Result.Success<>(reply.getAdminReply()));
            }
        }.start(nodeName, timeoutMs);
    }

    void readSnapshot(String nodeName, SnapshotRead read, long timeoutMs, Consumer<Result<SnapshotPage>> callback) {
        new Call<SnapshotPage>(environment.getTopology().getProcess(nodeName).shard(), callback) {
            @Override
            void sendAttempt() {
                send(nodeName, Envelope.newBuilder().setSnapshotRead(read));
                scheduleAttempt(LISTING_RESEND_MS);
            }

            @Override
            void receiveReply(Envelope reply) {
                finish(new Result.Success<>(reply.getSnapshotPage()));
            }
        }.start(nodeName, timeoutMs);
    }

    void readSites(long timeoutMs, Consumer<Result<CoordinatorReply>> callback) {
        sendToCoordinator(READ_SITES, timeoutMs, callback);
    }

    /** Returns the remaining time of a request that consists of several calls. */
    LongSupplier startTimeout(long timeoutMs) {
        long deadlineMs = environment.loop().monotonicMillis() + timeoutMs;
        return () -> Math.max(1, deadlineMs - environment.loop().monotonicMillis());
    }

    /** Sends {@code request} to the coordinators in turn, nearest first, until one replies. */
    void sendToCoordinator(CoordinatorRequest request, long timeoutMs, Consumer<Result<CoordinatorReply>> callback) {
        String site = directory.getOwnSite();
        List<ProcessSpec> coordinators = environment.getTopology().getProcesses(ProcessKind.COORDINATOR).stream()
                .sorted(Comparator.comparing(coordinator -> !coordinator.site().equals(site)))
                .toList();
        new Call<CoordinatorReply>(0, callback) {
            private int offset = coordinatorOffset - 1;

            @Override
            void sendAttempt() {
                if (coordinators.isEmpty()) {
                    return;
                }
                offset = (offset + 1) % coordinators.size();
                outcomeUnknown = !request.hasReadCluster();
                send(coordinators.get(offset).name(), Envelope.newBuilder().setCoordinatorRequest(request));
                scheduleAttempt(COORDINATOR_RETRY_MS);
            }

            @Override
            void receiveReply(Envelope reply) {
                coordinatorOffset = offset;
                finish(new Result.Success<>(reply.getCoordinatorReply()));
            }
        }.start("any coordinator", timeoutMs);
    }
}
