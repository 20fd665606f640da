package dev.payoutdb.server.gateway.http;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import dev.payoutdb.server.gateway.BankCapabilities;
import io.vertx.core.MultiMap;
import java.util.List;
import java.util.Set;

/** Reads the capabilities that a provider states in the headers of its replies. */
final class CapabilityHeaders {
    private CapabilityHeaders() {}

    /** Returns {@code known} with the values in {@code headers}. An absent header changes nothing, and an unknown value promises nothing. */
    static BankCapabilities readCapabilities(MultiMap headers, BankCapabilities known) {
        String list = headers.get("Receipt-List");
        String listedFrom = headers.get("Receipts-Listed-From");
        List<String> fields = headers.getAll("Echoed-Fields");
        if (list == null && listedFrom == null && fields.isEmpty()) {
            return known;
        }
        return new BankCapabilities(
                list == null ? known.receiptList() : parseReceiptList(list),
                listedFrom == null ? known.listsAcceptedPayouts() : Ascii.equalsIgnoreCase(listedFrom, "acceptance"),
                fields.isEmpty() ? known.echoedFields() : parseFields(String.join(",", fields)));
    }

    private static BankCapabilities.ReceiptList parseReceiptList(String value) {
        return switch (Ascii.toLowerCase(value)) {
            case "append-only" -> BankCapabilities.ReceiptList.APPEND_ONLY;
            case "changing" -> BankCapabilities.ReceiptList.CHANGING;
            default -> BankCapabilities.ReceiptList.NONE;
        };
    }

    private static Set<BankCapabilities.EchoedField> parseFields(String value) {
        List<String> labels = Splitter.on(',').trimResults().splitToList(Ascii.toLowerCase(value));
        return Sets.filter(BankCapabilities.FULL.echoedFields(), field -> labels.contains(field.getLabel()));
    }
}
