package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;

/** What a failed write did, over all its attempts. */
public enum Outcome {
    /** No attempt was or will be committed. */
    NOT_COMMITTED,
    /** An attempt may be committed. Send the same request again. */
    @JsonEnumDefaultValue
    UNKNOWN
}
