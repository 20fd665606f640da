package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.operator.PayoutCells.Mismatch;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.Resolution;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Optional;

/**
 * One answer of a resolution file, and what its row says about the payout.
 *
 * @param exportedState the cell {@code state} of an export whose row {@code --as} answers, or empty
 * @param rowHash equal for rows with equal cells
 */
record BankAnswer(Resolution resolution, PayoutCells cells, String exportedState, int rowHash) {
    static final SpillFile.Codec<BankAnswer> CODEC = new SpillFile.Codec<>() {
        @Override
        public void write(DataOutput output, BankAnswer answer) throws IOException {
            ResolutionFile.CODEC.write(output, answer.resolution());
            answer.cells().writeTo(output);
            output.writeUTF(answer.exportedState());
            output.writeInt(answer.rowHash());
        }

        @Override
        public BankAnswer read(DataInput input) throws IOException {
            return new BankAnswer(
                    ResolutionFile.CODEC.read(input), PayoutCells.readFrom(input), input.readUTF(), input.readInt());
        }
    };

    /** Returns why the row is not about {@code payout}. */
    Optional<String> findMismatch(Payout payout) {
        return cells.findMismatch(payout)
                .or(() -> findStateMismatch(payout))
                .map(mismatch ->
                        "%s Ask the bank which payment its answer is about. If that column means something else, pass --ignore-column %s."
                                .formatted(mismatch.describe(), mismatch.column()));
    }

    private Optional<Mismatch> findStateMismatch(Payout payout) {
        String storedState = payout.state().toString();
        return !exportedState.isEmpty()
                        && resolution.expectedVersion() == payout.version()
                        && !exportedState.equals(storedState)
                ? Optional.of(new Mismatch("state", exportedState, storedState))
                : Optional.empty();
    }
}
