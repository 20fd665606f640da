package dev.payoutdb.server.coordinator;

import dev.payoutdb.core.proto.FinalPromises;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The promises with which witnesses have stopped. It is in memory only, so an entry also proves that this coordinator has
 * run since that stop.
 */
final class FinalPromiseTable {
    private final Map<String, FinalPromises> promisesByWitness = new HashMap<>();
    private final Map<String, Long> successorsByWitness = new HashMap<>();

    void keepPromises(String witness, FinalPromises promises) {
        if (!promises.equals(promisesByWitness.put(witness, promises))) {
            successorsByWitness.remove(witness);
        }
    }

    /** Returns the promises to the first {@code incarnation} that asks. For a later one, they lack what the first has promised. */
    Optional<FinalPromises> claimPromises(String witness, long incarnation) {
        return Optional.ofNullable(promisesByWitness.get(witness))
                .filter(promises -> incarnation != 0 && incarnation != promises.getIncarnation())
                .filter(_ -> successorsByWitness.computeIfAbsent(witness, _ -> incarnation) == incarnation);
    }
}
