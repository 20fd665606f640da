package dev.payoutdb.server.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.MaskedNumbers;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The evidence that a bank keeps of the payouts that it has received.
 *
 * @param listsAcceptedPayouts whether lookups and the log show a payout within the lag bound of its arrival, even before it settles
 * @param echoedFields the fields of a payout that its receipts repeat. A bank number counts even if it is masked.
 */
public record BankCapabilities(ReceiptList receiptList, boolean listsAcceptedPayouts, Set<EchoedField> echoedFields) {
    /** An append-only log with every field. */
    public static final BankCapabilities FULL =
            new BankCapabilities(ReceiptList.APPEND_ONLY, true, EnumSet.allOf(EchoedField.class));

    private static final Set<EchoedField> BANK_NUMBERS =
            Sets.immutableEnumSet(EchoedField.ROUTING_NUMBER, EchoedField.ACCOUNT_NUMBER);

    public BankCapabilities {
        requireNonNull(receiptList, "receiptList must not be null");
        echoedFields = Sets.immutableEnumSet(echoedFields);
    }

    /** What {@link BankProvider#readReceiptLog} reads. */
    public enum ReceiptList {
        /** Each event is a new entry. */
        APPEND_ONLY,
        /** A payout has one entry, in the order of arrival, which changes with its result. The cluster polls the open ones. */
        CHANGING,
        /** The bank cannot list all its payouts. */
        NONE
    }

    public enum EchoedField {
        IDEMPOTENCY_KEY,
        ACCOUNT_ID,
        AMOUNT_MINOR,
        CURRENCY,
        REPLACES,
        ROUTING_NUMBER,
        ACCOUNT_NUMBER;

        /** Returns the field's name in JSON. */
        public String getLabel() {
            return Ascii.toLowerCase(name());
        }
    }

    /** Returns why a restored cluster could pay twice through this bank. After a restore, only the bank knows the lost payouts. */
    public Optional<String> findDefect() {
        if (receiptList == ReceiptList.NONE) {
            return Optional.of(
                    "The bank cannot list its payouts, so a restored cluster would send the lost ones again");
        }
        if (!listsAcceptedPayouts) {
            return Optional.of(
                    "The bank lists a payout only once it has settled, so a restored cluster would send the unsettled ones again");
        }
        List<String> missingFields = Stream.of(EchoedField.values())
                .filter(field -> !echoedFields.contains(field) && !BANK_NUMBERS.contains(field))
                .map(EchoedField::getLabel)
                .toList();
        return missingFields.isEmpty()
                ? Optional.empty()
                : Optional.of("The bank's receipts lack %s, so a restored cluster could not tell which wages are paid"
                        .formatted(String.join(", ", missingFields)));
    }

    /** Returns {@code receipts}, in which a bank number that the bank does not echo is wholly masked. */
    public List<Receipt> maskUnechoedNumbers(List<Receipt> receipts) {
        return echoedFields.containsAll(BANK_NUMBERS)
                ? receipts
                : receipts.stream().map(this::maskUnechoedNumbers).toList();
    }

    private Receipt maskUnechoedNumbers(Receipt receipt) {
        if (receipt.getBody().isEmpty()) {
            return receipt;
        }
        PayoutRequest echo = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        Destination numbers = echo.getDestination();
        PayoutRequest masked = MaskedNumbers.replaceNumbers(
                echo,
                maskIfUnechoed(EchoedField.ROUTING_NUMBER, numbers.getRoutingNumber()),
                maskIfUnechoed(EchoedField.ACCOUNT_NUMBER, numbers.getAccountNumber()));
        return receipt.toBuilder()
                .mergeFrom(BankProvider.createReceipt(masked, receipt.getReceiptId(), receipt.getDeclined()))
                .build();
    }

    private String maskIfUnechoed(EchoedField field, String number) {
        return number.isEmpty() && !echoedFields.contains(field) ? MaskedNumbers.HIDDEN_NUMBER : number;
    }
}
