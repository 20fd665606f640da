package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.server.node.shard.ShardContext;

/** The parts that decide about one employer's files, during one epoch of its home shard's primary. Their state is in {@link Homes}. */
final class Home {
    private final Homes homes;
    private final PayFileBook book;
    private final RunningSeals seals;
    private final ClaimIndex index;
    private final Corrections corrections;

    private final CancellationIndexer cancellations;

    Home(Homes homes, String employer) {
        this.homes = homes;
        book = new PayFileBook(homes.rows, homes.cache, employer);
        seals = new RunningSeals(homes.seals, book);
        index = new ClaimIndex(
                book, this::isExpired, claim -> seals.findSeal(claim).isPresent());
        corrections = new Corrections(book, index);

        cancellations = new CancellationIndexer(homes, book, index, corrections, seals);
    }

    /** The retention of an admitted file's claims begins when it is paid, which an approval can delay without limit. */
    private boolean isExpired(StoredPayFile file) {
        long oldestTimeMs = homes.getExpiryTimeMs() - ClaimIndex.RETENTION_MS;
        if (FileHold.getPlannedTimeMs(file) >= oldestTimeMs) {
            return false;
        }
        if (!file.hasHold()) {
            return true;
        }
        StoredRunHold hold = holds().getBook().getHold(file.getDeclaration().getPayRunId());
        return HoldBook.findRelease(hold, file.getHold().getId())
                .map(release -> release.getReleasedAtMs() < oldestTimeMs)
                .orElseGet(() -> hold.hasCancelledBy()
                        || !hold.getOpenIdsList().contains(file.getHold().getId()));
    }

    ShardContext context() {
        return homes.context;
    }

    PayFileBook book() {
        return book;
    }

    RunningSeals seals() {
        return seals;
    }

    ClaimIndex index() {
        return index;
    }

    Corrections corrections() {
        return corrections;
    }

    WageClient shards() {
        return homes.shards;
    }

    Holds holds() {
        return homes.holds;
    }

    Homes homes() {
        return homes;
    }

    CancellationIndexer cancellations() {
        return cancellations;
    }

    /** Creates a file that corrects what its run corrects, and has the period of its run unless it states one. */
    StoredPayFile createFile(PayFileDeclaration.Builder declaration, Origin origin) {
        StoredRunFiles run = book.getRun(declaration.getPayRunId());
        run.getCorrectsList().stream()
                .filter(corrected -> !declaration.getCorrectsList().contains(corrected))
                .forEach(declaration::addCorrects);
        if (!declaration.hasPeriod() && run.hasPeriod()) {
            declaration.setPeriod(run.getPeriod());
        }
        return book.createFile(
                declaration.build(), origin, context().environment().createRandomId(), homes.getTimeMs());
    }
}
