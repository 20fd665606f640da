package dev.payoutdb.server.node.payfiles;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.server.node.payfiles.PayFileBook.FileKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The seals of one employer that this primary has begun and not decided. */
final class RunningSeals {
    /** The seals of all employers. */
    static final class Table {
        private final Map<FileKey, FileSeal> sealsByFile = new HashMap<>();
        private final SetMultimap<String, Long> declaredFilesByRun = LinkedHashMultimap.create();
        private long sealCount;
    }

    private final Table table;
    private final PayFileBook book;

    RunningSeals(Table table, PayFileBook book) {
        this.table = table;
        this.book = book;
    }

    /** Begins to seal {@code file}, which must have rows, and no running seal. */
    void startSeal(Home home, StoredPayFile file, PayFileRequest.Seal request, Consumer<PayFileReply> onCommitted) {
        long fileNumber = file.getId().getNumber();
        FileSeal seal = new FileSeal(home, fileNumber, ++table.sealCount, request, onCommitted);
        table.sealsByFile.put(book.getFileKey(fileNumber), seal);
        String payRunId = file.getDeclaration().getPayRunId();
        if (file.getOrigin() == Origin.DECLARED && !payRunId.isEmpty()) {
            table.declaredFilesByRun.put(payRunId, fileNumber);
        }
        seal.restart();
    }

    void removeSeal(StoredPayFile file) {
        table.sealsByFile.remove(book.getFileKey(file.getId().getNumber()));
        table.declaredFilesByRun.remove(
                file.getDeclaration().getPayRunId(), file.getId().getNumber());
    }

    boolean isSealing(long fileNumber) {
        return table.sealsByFile.containsKey(book.getFileKey(fileNumber));
    }

    /** Returns the seal whose running attempt has added {@code claim}. */
    Optional<FileSeal> findSeal(WageClaim claim) {
        return Optional.ofNullable(table.sealsByFile.get(book.getFileKey(claim.getFileNumber())))
                .filter(seal -> seal.hasAdded(claim));
    }

    /** Returns the seals of the declared files of the run of {@code file}, if that is declared too. */
    List<FileSeal> listDeclaredSeals(StoredPayFile file) {
        return file.getOrigin() != Origin.DECLARED
                ? List.of()
                : table.declaredFilesByRun.get(file.getDeclaration().getPayRunId()).stream()
                        .map(number -> requireNonNull(table.sealsByFile.get(book.getFileKey(number))))
                        .toList();
    }
}
