package dev.payoutdb.testbed.history;

/** What the checker verifies. */
public enum Promise {
    P1("every acknowledged payout is in exactly one place"),
    P2("the provider receives each key at most once"),
    P3("reads obey their session token and staleness budget"),
    P4("a fenced primary acknowledges and sends nothing"),
    API("replies obey the API contract and agree with the receipts");

    private final String description;

    Promise(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
