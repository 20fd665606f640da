package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.proto.FindingCursor;
import dev.payoutdb.core.proto.PayFileFinding;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileReply.Error.Code;
import dev.payoutdb.core.proto.StoredPayFile;
import java.util.List;

/** Builds the parts of replies about files. */
final class PayFileReplies {
    private static final int MAX_PAGES_PER_LISTING = 8;

    private PayFileReplies() {}

    static PayFileReply.Builder createError(Code code, String field, String message) {
        return PayFileReply.newBuilder()
                .setError(PayFileReply.Error.newBuilder()
                        .setCode(code)
                        .setField(field)
                        .setMessage(message));
    }

    /** Returns up to {@code limit} findings of {@code file} from {@code cursor}. The page may be short. */
    static PayFileReply.Builder listFindings(PayFileBook book, StoredPayFile file, FindingCursor cursor, int limit) {
        PayFileReply.Builder reply = PayFileReply.newBuilder().setFile(file);
        int pageNumber = cursor.getPageNumber();
        int offset = cursor.getOffset();
        while (pageNumber < file.getFindingPageCount()
                && pageNumber - cursor.getPageNumber() < MAX_PAGES_PER_LISTING
                && reply.getFindingsCount() < limit) {
            List<PayFileFinding> page = book.getFindings(file.getId().getNumber(), pageNumber);
            for (; offset < page.size() && reply.getFindingsCount() < limit; offset++) {
                if (!file.getIgnoresChangedRun() || page.get(offset).getKind() != Kind.CHANGED_RUN) {
                    reply.addFindings(page.get(offset));
                }
            }
            if (offset >= page.size()) {
                pageNumber++;
                offset = 0;
            }
        }
        return pageNumber < file.getFindingPageCount()
                ? reply.setNextCursor(
                        FindingCursor.newBuilder().setPageNumber(pageNumber).setOffset(offset))
                : reply;
    }
}
