package dev.payoutdb.server.node.payfiles;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.WageClaim;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The seals of one employer that this primary has begun and not decided. */
final class RunningSeals {
    private final Map<Long, FileSeal> sealsByFile = new HashMap<>();
    private final SetMultimap<String, Long> declaredFilesByRun = LinkedHashMultimap.create();
    private long sealCount;

    /** Begins to seal {@code file}, which must have rows, and no running seal. */
    void startSeal(Home home, StoredPayFile file, PayFileRequest.Seal request, Consumer<PayFileReply> onCommitted) {
        long fileNumber = file.getId().getNumber();
        FileSeal seal = new FileSeal(home, fileNumber, ++sealCount, request, onCommitted);
        sealsByFile.put(fileNumber, seal);
        String payRunId = file.getDeclaration().getPayRunId();
        if (file.getOrigin() == Origin.DECLARED && !payRunId.isEmpty()) {
            declaredFilesByRun.put(payRunId, fileNumber);
        }
        seal.restart();
    }

    void removeSeal(StoredPayFile file) {
        sealsByFile.remove(file.getId().getNumber());
        declaredFilesByRun.remove(
                file.getDeclaration().getPayRunId(), file.getId().getNumber());
    }

    boolean isSealing(long fileNumber) {
        return sealsByFile.containsKey(fileNumber);
    }

    /** Returns the seal whose running attempt has added {@code claim}. */
    Optional<FileSeal> findSeal(WageClaim claim) {
        return Optional.ofNullable(sealsByFile.get(claim.getFileNumber())).filter(seal -> seal.hasAdded(claim));
    }

    /** Returns the seals of the declared files of the run of {@code file}, if that is declared too. */
    List<FileSeal> listDeclaredSeals(StoredPayFile file) {
        return file.getOrigin() != Origin.DECLARED
                ? List.of()
                : declaredFilesByRun.get(file.getDeclaration().getPayRunId()).stream()
                        .map(number -> requireNonNull(sealsByFile.get(number)))
                        .toList();
    }
}
