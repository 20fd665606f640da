package dev.payoutdb.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.payout.Employers;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A named API credential.
 *
 * @param tokenSha256 the SHA-256 of the bearer token, in hexadecimal
 * @param createdAt an RFC 3339 time
 * @param employers the employers for which it may act, or {@link #ANY_EMPLOYER}. Without any, see {@link #isClusterWide}.
 */
public record Credential(String name, Role role, String tokenSha256, String createdAt, List<String> employers) {
    public static final String ANY_EMPLOYER = "*";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
    private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");

    public Credential {
        checkArgument(
                NAME.matcher(name).matches(),
                "name must be 1 to 64 letters, digits or '._@-' and start with a letter or digit, was '%s'",
                name);
        checkArgument(SHA_256.matcher(tokenSha256).matches(), "token_sha256 of name=%s must be 64 hex digits", name);
        employers = List.copyOf(employers);
        for (String employer : employers) {
            checkArgument(
                    employer.equals(ANY_EMPLOYER) || Employers.isValidName(employer),
                    "employer %s, was '%s'",
                    Employers.NAME_RULE,
                    employer);
        }
        checkArgument(
                employers.isEmpty() || (role != Role.OPERATOR && role != Role.BACKUP),
                "A credential with role=%s acts on the whole cluster, and cannot be limited to employers",
                role.getLabel());
    }

    /** Returns whether it sees all employers at once, and the shards. A client or an approver without employers is one of the employer default. */
    public boolean isClusterWide() {
        return employers.isEmpty() && role != Role.CLIENT && role != Role.APPROVER;
    }

    public boolean permitsEmployer(String employer) {
        return employers.isEmpty()
                ? isClusterWide() || employer.equals(Employers.DEFAULT)
                : employers.contains(employer) || employers.contains(ANY_EMPLOYER);
    }
}
