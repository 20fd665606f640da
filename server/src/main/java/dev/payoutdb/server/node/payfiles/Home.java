package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;

/** The parts that decide about one employer's files, during one epoch of its home shard's primary. */
final class Home {
    private final ShardContext context;
    private final PayFileBook book;
    private final RunningSeals seals = new RunningSeals();
    private final ClaimIndex index;
    private final Corrections corrections;
    private final WageClient shards;
    private final WageImport wageImport;
    private final CancellationIndexer cancellations;

    Home(ShardContext context, Scope scope, HomeRows rows, String employer) {
        this.context = context;
        book = new PayFileBook(rows, employer);
        index = new ClaimIndex(
                book, context::getWallClockMs, claim -> seals.findSeal(claim).isPresent());
        corrections = new Corrections(book, index);
        shards = new WageClient(context, scope);
        wageImport = new WageImport(context, book, index, shards);
        cancellations = new CancellationIndexer(book, index, corrections, seals, wageImport);
    }

    ShardContext context() {
        return context;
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
        return shards;
    }

    WageImport wageImport() {
        return wageImport;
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
                declaration.build(), origin, context.environment().createRandomId(), context.getWallClockMs());
    }
}
