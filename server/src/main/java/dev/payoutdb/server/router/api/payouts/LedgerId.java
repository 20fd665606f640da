package dev.payoutdb.server.router.api.payouts;

import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Identifies the gap ledger of the promotion that began {@code epoch}. */
public record LedgerId(int shard, long epoch) {
    private static final Pattern FORMAT = Pattern.compile("s(0|[1-9][0-9]{0,8})-e([1-9][0-9]{0,17})");

    public static LedgerId parse(String text, int shardCount) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches() || Integer.parseInt(matcher.group(1)) >= shardCount) {
            throw new Problem(ProblemCode.NOT_FOUND, "There is no such gap ledger. An ID has the form s7-e3.");
        }
        return new LedgerId(Integer.parseInt(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }

    @Override
    public String toString() {
        return "s" + shard + "-e" + epoch;
    }
}
