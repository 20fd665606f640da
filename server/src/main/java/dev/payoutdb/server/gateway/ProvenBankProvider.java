package dev.payoutdb.server.gateway;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** An adapter as the rest of the gateway sees it: ready only while its bank is proven, and without the replies of any other server. */
final class ProvenBankProvider implements BankProvider {
    /** Identifies the content of a page of the log. */
    private record PageDigest(String cursor, String nextCursor, int receiptCount, int receiptsHash) {}

    private final BankProvider adapter;
    private final BankProof proof;

    /** An idle cluster reads the same last page again and again, which needs no further proof. */
    private Optional<PageDigest> lastProvenPage = Optional.empty();

    ProvenBankProvider(BankProvider adapter, BankProof proof) {
        this.adapter = adapter;
        this.proof = proof;
    }

    @Override
    public Limits getLimits() {
        return adapter.getLimits();
    }

    @Override
    public OptionalLong findReceiptLagBoundMs() {
        return adapter.findReceiptLagBoundMs();
    }

    @Override
    public BankCapabilities getCapabilities() {
        return adapter.getCapabilities();
    }

    @Override
    public boolean echoesOrigins() {
        return adapter.echoesOrigins();
    }

    @Override
    public boolean isReady() {
        return proof.isProven() && adapter.isReady();
    }

    @Override
    public List<Problem> listProblems() {
        return adapter.listProblems();
    }

    @Override
    public String getUnreadyReason() {
        return adapter.isReady() ? proof.getFailure() : adapter.getUnreadyReason();
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult) {
        submit(bodies, deadlineNanos, WriteGate.OPEN, onResult);
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, WriteGate gate, Consumer<SubmitResult> onResult) {
        proof.recordSubmission();
        adapter.submit(bodies, deadlineNanos, gate, result -> onResult.accept(checkSubmission(result, bodies)));
    }

    private SubmitResult checkSubmission(SubmitResult result, List<ByteString> bodies) {
        proof.recordSubmission();
        if (result instanceof SubmitResult.Answered(List<Receipt> receipts)) {
            Optional<String> mismatch = proof.checkAccountId().or(proof::checkAccountIsProven);
            if (mismatch.isPresent()) {
                return new SubmitResult.Unknown(mismatch.get());
            }
            if (receipts.size() == bodies.size()) {
                proof.offerAnchors(receipts);
            } else {
                proof.requireNewProof();
            }
            return new SubmitResult.Answered(
                    MaskedAnswers.completeReceipts(getCapabilities().maskUnechoedNumbers(receipts), bodies));
        }
        if (result instanceof SubmitResult.Unknown
                || (result instanceof SubmitResult.Rejected rejected && !rejected.mayConcernOnePayout())) {
            proof.requireNewProof();
        }
        return result;
    }

    /** The lookup and its proof run at the same time, because a promotion may wait for the result. */
    @Override
    public void lookUpReceipts(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        ProvenRead read = new ProvenRead(onResult);
        adapter.lookUpReceipts(idempotencyKeys, result -> read.setResult(checkRead(result)));
        proof.awaitNextProof(false, read::setProofFailure);
    }

    @Override
    public void readReceiptLog(String cursor, Consumer<ReadResult> onResult) {
        List<ReadResult> pages = new ArrayList<>(1);
        readReceiptLog(
                cursor,
                pages::add,
                result -> onResult.accept(result instanceof ReadResult.Page ? pages.getFirst() : result));
    }

    /**
     * As the other form. {@code onUnprovenPage} gets the page before its proof, so that the next one can be requested meanwhile. The
     * page that {@code onResult} gets may omit the receipts, which would otherwise outlive a young collection.
     */
    void readReceiptLog(String cursor, Consumer<ReadResult.Page> onUnprovenPage, Consumer<ReadResult> onResult) {
        adapter.readReceiptLog(cursor, result -> proveLogPage(cursor, checkRead(result), onUnprovenPage, onResult));
    }

    /** As the read at a cursor. A bank need not support this one, so its failure casts no doubt on the bank. */
    void readReceiptLogAfter(
            String receiptId, Consumer<ReadResult.Page> onUnprovenPage, Consumer<ReadResult> onResult) {
        adapter.readReceiptLogAfter(receiptId, result -> {
            if (result instanceof ReadResult.Page) {
                proveLogPage(receiptId, checkRead(result), onUnprovenPage, onResult);
            } else {
                onResult.accept(result);
            }
        });
    }

    private void proveLogPage(
            String cursor, ReadResult result, Consumer<ReadResult.Page> onUnprovenPage, Consumer<ReadResult> onResult) {
        if (result instanceof ReadResult.Page page) {
            onUnprovenPage.accept(page);
        }
        Optional<PageDigest> digest = result instanceof ReadResult.Page page
                ? Optional.of(new PageDigest(
                        cursor,
                        page.nextCursor(),
                        page.receipts().size(),
                        page.receipts().stream()
                                .mapToInt(receipt -> receipt.getReceiptId().hashCode())
                                .sum()))
                : Optional.empty();
        if (digest.isPresent() ? digest.equals(lastProvenPage) : !result.equals(ReadResult.Failed.CURSOR_REJECTED)) {
            onResult.accept(result);
            return;
        }
        ReadResult retained =
                result instanceof ReadResult.Page page && !page.nextCursor().isEmpty()
                        ? new ReadResult.Page(List.of(), page.nextCursor())
                        : result;
        proof.awaitNextProof(
                result instanceof ReadResult.Page shared && !shared.nextCursor().isEmpty(), failure -> {
                    if (failure.isEmpty() && retained instanceof ReadResult.Page page) {
                        lastProvenPage = digest;
                        proof.offerAnchors(page.receipts());
                    }
                    onResult.accept(
                            failure.<ReadResult>map(ReadResult.Failed::new).orElse(retained));
                });
    }

    private ReadResult checkRead(ReadResult result) {
        if (result instanceof ReadResult.Failed && !result.equals(ReadResult.Failed.CURSOR_REJECTED)) {
            proof.requireNewProof();
        }
        if (!(result instanceof ReadResult.Page page)) {
            return result;
        }
        BankCapabilities capabilities = getCapabilities();
        return proof.checkAccountId()
                .or(capabilities::findDefect)
                .<ReadResult>map(ReadResult.Failed::new)
                .orElseGet(() ->
                        new ReadResult.Page(capabilities.maskUnechoedNumbers(page.receipts()), page.nextCursor()));
    }

    /** Delivers a page once its proof has passed, and anything else at once. */
    private static final class ProvenRead {
        private final Consumer<ReadResult> onResult;
        private Optional<ReadResult> result = Optional.empty();
        private Optional<String> proofFailure = Optional.empty();
        private boolean hasProofEnded;
        private boolean isDelivered;

        ProvenRead(Consumer<ReadResult> onResult) {
            this.onResult = onResult;
        }

        void setResult(ReadResult newResult) {
            result = Optional.of(newResult);
            deliverIfComplete();
        }

        void setProofFailure(Optional<String> failure) {
            proofFailure = failure;
            hasProofEnded = true;
            deliverIfComplete();
        }

        private void deliverIfComplete() {
            if (!isDelivered && result.isPresent() && (hasProofEnded || !(result.get() instanceof ReadResult.Page))) {
                isDelivered = true;
                onResult.accept(
                        proofFailure.<ReadResult>map(ReadResult.Failed::new).orElse(result.get()));
            }
        }
    }
}
