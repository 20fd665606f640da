package dev.payoutdb.server.protocol;

import dev.payoutdb.core.proto.WitnessAppendOrBuilder;
import dev.payoutdb.core.proto.WitnessSpace;

/** Which chunks a witness takes. A primary applies the same rule, so that it sends none that would be refused. */
public final class WitnessSpaces {
    private WitnessSpaces() {}

    public static boolean acceptsChunks(WitnessSpace space, WitnessAppendOrBuilder append) {
        return switch (space) {
            case SPACE_FOR_PAYOUTS -> true;
            case SPACE_FOR_BATCHES, SPACE_FOR_OUTCOMES -> append.getMayOverfill();
            case SPACE_FOR_EPOCH_STARTS, UNRECOGNIZED -> append.getMayOverfill() && append.getStartsEpoch();
        };
    }
}
