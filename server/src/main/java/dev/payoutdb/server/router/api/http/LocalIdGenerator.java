package dev.payoutdb.server.router.api.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Removes one employer's prefix from the IDs and messages of a reply. */
final class LocalIdGenerator extends JsonGeneratorDelegate {
    /** The text of users and of the bank, and the IDs that the bank sees, which stay as they are. */
    private static final Set<String> VERBATIM_FIELDS = Set.of(
            "reference",
            "split",
            "reason",
            "receipt_id",
            "bank_confirmation",
            "error",
            "display_name",
            "stored_idempotency_key",
            "stored_account_id",
            "stored_replaces");

    private final String prefix;

    LocalIdGenerator(JsonGenerator json, String prefix) {
        super(json, false);
        this.prefix = prefix;
    }

    @Override
    public void writeString(@Nullable String text) throws IOException {
        super.writeString(text != null && text.contains(prefix) && !isVerbatim() ? removePrefix(text) : text);
    }

    String removePrefix(String text) {
        return text.replace(prefix, "");
    }

    private boolean isVerbatim() {
        JsonStreamContext context = getOutputContext();
        String field = String.valueOf(context.getCurrentName());
        String parentField =
                context.inRoot() ? "" : String.valueOf(context.getParent().getCurrentName());
        return VERBATIM_FIELDS.contains(field) || parentField.equals("metadata") || parentField.equals("destination");
    }
}
