package dev.payoutdb.server.node.payfiles;

/** The tables of a home shard's rows that have no employer. Their letters are stored, and docs/formats.md lists them. */
enum ShardTable {
    DUE_RUNS('d'),
    EMPLOYERS('e'),
    HOLDS('h'),
    INCOMPLETE_RUNS('i'),
    PAY_TIMES('l'),
    PAYMENTS('m'),
    OVERDUE_RUNS('o'),
    WAITING_RUNS('p'),
    HEADER('s'),
    UNAPPROVED_TOTALS('t'),
    UNAPPROVED_RUNS('u'),
    PROVISIONAL_RUNS('w'),
    EXPIRING_FILES('x');

    private final char letter;

    ShardTable(char letter) {
        this.letter = letter;
    }

    char getLetter() {
        return letter;
    }
}
