package dev.payoutdb.server.config;

import java.math.BigInteger;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Map;

/**
 * A certificate's generation counts the revocations of its process before its issue. It is the part of the serial number above
 * the random bits, so certificates of releases before 0.5.0 have generation 0.
 */
public final class CertificateGenerations {
    private static final int RANDOM_BIT_COUNT = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    private CertificateGenerations() {}

    public static BigInteger createSerialNumber(int generation) {
        return BigInteger.valueOf(generation).shiftLeft(RANDOM_BIT_COUNT).or(new BigInteger(RANDOM_BIT_COUNT, RANDOM));
    }

    public static int getGeneration(X509Certificate certificate) {
        return certificate.getSerialNumber().shiftRight(RANDOM_BIT_COUNT).intValue();
    }

    /** Returns whether {@code minGenerations} requires a later generation of the process that {@code certificate} names. */
    static boolean isSuperseded(X509Certificate certificate, Map<String, Integer> minGenerations) {
        String subject = certificate.getSubjectX500Principal().getName();
        return minGenerations.entrySet().stream()
                .anyMatch(entry -> subject.startsWith("CN=" + entry.getKey() + ",")
                        && getGeneration(certificate) < entry.getValue());
    }
}
