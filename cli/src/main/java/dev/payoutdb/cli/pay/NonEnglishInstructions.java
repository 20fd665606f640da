package dev.payoutdb.cli.pay;

import java.text.Normalizer;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The rules of {@link InstructionColumn} in German, French, Spanish, Portuguese, Italian, Dutch, Polish, Swedish, Danish, Norwegian,
 * Turkish, Russian, Japanese, Chinese and Korean. The patterns have no accents, and no word that an English header may have.
 */
final class NonEnglishInstructions {
    private static final Pattern ACCENTS = Pattern.compile("[\\u0300-\\u036F]");

    private static final String PAYMENT =
            "(aus)?zahlung|paiement|virement|pago|pagamento|bonifico|betaling|betalning|platnosc|wyplata|odeme|платеж|выплата|оплата";

    private static final String STOP =
            "gesperrt|\\w*sperre|sperr(kennzeichen|vermerk|grund)|zuruck(ge)?halten|zuruckgestellt|angehalten"
                    + "|storn(o|iert|ierung|at[oa])|(ruck)?lastschrift|ruckbuchung|nicht (aus|be)?zahlen|nicht uberweisen|(bereits|schon) (be|ge)zahlt"
                    + "|bloquee?|blocage|suspendue?|annulee?|en attente|ne pas (payer|verser)|deja payee?"
                    + "|bloquead[oa]|bloque[i]?o|retenid[oa]|retid[oa]|suspendid[oa]|suspens[oa]|anulad[oa]|cancelad[oa]|estorn(o|ad[oa])|en espera|em espera"
                    + "|n(o|ao) pagar|ya pagad[oa]|ja pag[oa]|bloccat[oa]|sospes[oa]|annullat[oa]|non pagare|gia pagat[oa]"
                    + "|geblokkeerd|blokkade|geannuleerd|aangehouden|niet (uit)?betalen|wstrzyman[aeoy]|zablokowan[aeoy]|anulowan[aeoy]|nie (wy)?placic"
                    + "|sparrad|stoppad|makulerad|betala (inte|ej)|sp(æ|e)rret|stoppet|annullert|annulleret|ikke betal\\w*|bloke|iptal|beklemede|durduruldu"
                    + "|заблокирован[аоы]?|блокировка|приостановлен[аоы]?|отменен[аоы]?|сторно|не (вы|о)?пла(тить|чивать)";

    /** These scripts have no spaces between words. */
    private static final String UNSPACED_STOP = "保留|支払停止|振込停止|差止|取消|暂停|暫停|冻结|凍結|止付|停发|冲正|보류|지급 ?정지|취소";

    private static final Predicate<String> STOP_HEADER =
            compilePredicate(".*(\\b(" + STOP + ")\\b|" + UNSPACED_STOP + ").*");
    private static final Predicate<String> RELEASE_HEADER = compilePredicate("((" + PAYMENT + ") )?"
            + "((zahlungs)?freigabe|freigegeben|genehmigt|(aus|be)?zahlen|approuvee?|validee|autorisee?|(bon )?a payer|a[pb]ro[bv]ad[oa]|autorizad[oa]"
            + "|liberad[oa]|pagar|approvat[oa]|autorizzat[oa]|pagare|goedgekeurd|akkoord|(uit)?betalen|zatwierdzon[aeoy]|godkand|godkendt|godkjent|onay(landi)?"
            + "|утвержден[аоы]?|одобрен[аоы]?|согласован[аоы]?|承認(済み?)?|已?批准|已?审批|승인( ?여부)?)"
            + "( (von|durch|par|por|da|door|przez|av|af|ja|j|nein|nee|n|oui|o|non|si|s|no|sim|nao|да|нет))*");
    private static final Predicate<String> DIRECTION_HEADER = compilePredicate(
            "(soll ?haben|s h)( ?(kennzeichen|kz))?|debe haber|debit credit|debito credito|cargo abono|dare avere|af bij|debet (kredit|credit)|sens"
                    + "|borc alacak|дебет кредит|貸借(区分)?|借贷(标志|方向)?");
    private static final Predicate<String> DATE_HEADER = compilePredicate(
            "((aus)?zahlungs|zahl|ausfuhrungs|falligkeits|uberweisungs) ?(datum|tag|termin)|valutadatum|wertstellung|fallig( am|keit)?"
                    + "|(date|fecha|data) (d |de |di |do |del )?(paiement|virement|versement|execution|valeur|echeance|pago|ejecucion|valor|pagamento|execucao|esecuzione|valuta|platnosci|wyplaty)"
                    + "|(betaal|uitvoer(ings)?|(ut)?betalnings|(u[td])?betalings)(datum|dag|dato)|odeme tarihi|дата (платежа|выплаты|оплаты)"
                    + "|(支払|支給|振込(指定)?)(予定)?日|(付款|支付|发放)日期?|(지급|이체) ?일자?");

    private static final Predicate<String> STOP_VALUE = compilePredicate(
            "((" + PAYMENT + ") )?(" + STOP + "|"
                    + UNSPACED_STOP
                    + "|belastung|prelevement|addebito|incasso|nicht (freigegeben|genehmigt)|abgelehnt|rejetee?|rechazad[oa]|rejeitad[oa]|списание)中?(\\W*|\\s*[-:;,(].*)");
    private static final Predicate<String> NEGATIVE_VALUE = compilePredicate(
            "|-|0|n|no|f|false|nein|falsch|non|faux|falso|nao|nee|onwaar|nie|nej|nei|hayir|нет|ложь|いいえ|なし|無|未|否|아니[오요]");
    private static final Predicate<String> PENDING_VALUE =
            compilePredicate("offen|ausstehend|pendiente|pendente|in attesa|in afwachting|oczekuje|未承認|未批准|待审批");
    private static final Predicate<String> AMOUNT_VALUE = compilePredicate("(?!1$)[^\\p{L}\\d]*\\d\\P{L}*");
    private static final Predicate<String> CREDIT_VALUE = compilePredicate(
            "|\\+|h|haben|haber|c|cr|crdt|out(bound|going)?|push|k|[ck]redito?|abono|avere|bij|alacak|кредит|貸方?|贷");

    private NonEnglishInstructions() {}

    /** {@code words} are those of a header. */
    static boolean isExecutionDate(String words) {
        return DATE_HEADER.test(words);
    }

    /** Returns whether a cell under the header {@code words} permits the payment. */
    static Predicate<String> selectValueRule(String words) {
        if (DIRECTION_HEADER.test(words)) {
            return CREDIT_VALUE;
        }
        if (STOP_HEADER.test(words)) {
            // Some of these words also name an amount, such as the tax that is withheld.
            return NEGATIVE_VALUE.or(AMOUNT_VALUE);
        }
        return (RELEASE_HEADER.test(words) ? STOP_VALUE.or(NEGATIVE_VALUE).or(PENDING_VALUE) : STOP_VALUE).negate();
    }

    private static Predicate<String> compilePredicate(String regex) {
        Predicate<String> predicate = Pattern.compile(regex, Pattern.UNICODE_CHARACTER_CLASS | Pattern.DOTALL)
                .asMatchPredicate();
        return text -> predicate.test(foldText(text));
    }

    private static String foldText(String text) {
        String letters = ACCENTS.matcher(Normalizer.normalize(text.toLowerCase(Locale.ROOT), Normalizer.Form.NFKD))
                .replaceAll("");
        return Normalizer.normalize(letters, Normalizer.Form.NFC)
                .replace('ł', 'l')
                .replace('ı', 'i');
    }
}
