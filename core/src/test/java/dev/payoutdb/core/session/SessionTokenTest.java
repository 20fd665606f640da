package dev.payoutdb.core.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogPoint;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionTokenTest {
    private static final String CLUSTER_ID = "cluster-a";
    private static final int SHARD_COUNT = 400;
    private static final SessionToken EMPTY = SessionToken.createEmpty(CLUSTER_ID);

    private static SessionToken decodeToken(String text) throws InvalidTokenException {
        return SessionToken.decode(text, CLUSTER_ID, SHARD_COUNT);
    }

    private static SessionToken createRandomToken(RandomGenerator random) {
        SessionToken token = EMPTY;
        for (int count = random.nextInt(30); count > 0; count--) {
            long position = 1 + (random.nextLong(Long.MAX_VALUE - 1) >> random.nextInt(63));
            token = token.merge(EMPTY.advance(
                    random.nextInt(SHARD_COUNT) / 20 * 20,
                    new Epoch(random.nextLong(1, 4), random.nextInt(3)),
                    position,
                    random.nextInt(3)));
        }
        return token;
    }

    @Test
    void advanceNeverMovesBackwards() {
        SessionToken token =
                EMPTY.advance(7, 2, 50).advance(7, 2, 49).advance(7, 1, 900).advance(7, 0, 0);
        assertThat(token.getPoints(7)).containsExactly(Protos.createPoint(2, 50));
        assertThat(token.getPoints(6)).isEmpty();
        assertThat(token.getPoints(8)).isEmpty();
    }

    @Test
    void mergeKeepsAnEntryOfAnEarlierEpochUntilANodeHasCheckedIt() throws InvalidTokenException {
        SessionToken merged = decodeToken(EMPTY.advance(3, 2, 200).encode() + ", "
                + EMPTY.advance(3, 1, 150).encode());
        assertThat(merged.getPoints(3)).hasSize(2);
        assertThat(decodeToken(merged.encode()).getPoints(3))
                .containsExactly(Protos.createPoint(1, 150), Protos.createPoint(2, 200));
        assertThat(merged.advance(4, 1, 1).getPoints(3)).hasSize(2);
        assertThat(merged.advance(3, 0, 0).getPoints(3)).containsExactly(Protos.createPoint(2, 200));
    }

    @Test
    void keepsTwoEpochsOfOneNumber() throws InvalidTokenException {
        SessionToken first = EMPTY.advance(3, new Epoch(2, 9), 50, 0);
        SessionToken second = EMPTY.advance(3, new Epoch(2, 7), 90, 0);

        assertThat(decodeToken(first.merge(second).encode()).getPoints(3))
                .containsExactly(new Epoch(2, 7).createPoint(90), new Epoch(2, 9).createPoint(50));
    }

    @Test
    void readsVersion1WithoutOriginFingerprints() throws InvalidTokenException {
        assertThat(decodeToken(encodeEarlierVersion(1, new byte[] {3, 1, 50, 4, 2, 60})))
                .isEqualTo(EMPTY.advance(3, 1, 50).advance(7, 2, 60));
    }

    @Test
    void readsVersion2WithoutEpochIds() throws InvalidTokenException {
        assertThat(decodeToken(encodeEarlierVersion(2, new byte[] {3, 1, 50, 11, 4, 2, 60, 12})))
                .isEqualTo(EMPTY.advance(3, new Epoch(1, Epoch.NO_ID), 50, 11)
                        .advance(7, new Epoch(2, Epoch.NO_ID), 60, 12));
    }

    private static String encodeEarlierVersion(int version, byte[] entries) {
        ByteBuffer buffer = ByteBuffer.allocate(13 + entries.length)
                .put(Base64.getUrlDecoder().decode(EMPTY.encode()), 0, 9)
                .put(0, (byte) version)
                .put(entries);
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.array(), 0, buffer.position());
        return Base64.getUrlEncoder()
                .encodeToString(buffer.putInt((int) checksum.getValue()).array());
    }

    @Test
    void staysCompact() {
        SessionToken token = EMPTY;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            token = token.advance(shard, new Epoch(100, Epoch.MAX_ID), 30_000_000_000L, (1 << 21) - 1);
            if (shard == 39) {
                assertThat(token.encode()).hasSizeLessThan(780);
            }
        }
        assertThat(token.encode()).hasSizeLessThan(8_000);
    }

    @Test
    void rejectsAnotherClusterAndAnUnknownShard() {
        assertThatThrownBy(
                        () -> decodeToken(SessionToken.createEmpty("cluster-b").encode()))
                .hasMessageContaining("another cluster");
        assertThatThrownBy(() -> decodeToken(EMPTY.advance(SHARD_COUNT, 1, 1).encode()))
                .hasMessageContaining("malformed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",", "AQ", "not a token", "é", "AAAAAAAAAAAAAAAAAAAAAAAA"})
    void rejectsMalformedText(String text) {
        assertThatThrownBy(() -> decodeToken(text)).isInstanceOf(InvalidTokenException.class);
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void roundTripsAndMergesCommutatively(long seed) throws InvalidTokenException {
        RandomGenerator random = new SplittableRandom(seed);
        for (int round = 0; round < 1_000; round++) {
            SessionToken left = createRandomToken(random);
            SessionToken right = createRandomToken(random);
            SessionToken merged = left.merge(right);
            assertThat(decodeToken(left.encode())).isEqualTo(left);
            assertThat(merged).isEqualTo(right.merge(left)).isEqualTo(merged.merge(left));
            for (int shard = 0; shard < SHARD_COUNT; shard += 20) {
                for (LogPoint point : left.getPoints(shard)) {
                    assertThat(merged.getPoints(shard))
                            .anyMatch(kept ->
                                    kept.getEpoch() == point.getEpoch() && kept.getPosition() >= point.getPosition());
                }
            }
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void rejectsEveryFlippedBitAndTruncation(long seed) {
        byte[] bytes = Base64.getUrlDecoder()
                .decode(createRandomToken(new SplittableRandom(seed)).encode());
        for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
            byte[] damaged = bytes.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            for (byte[] candidate : List.of(damaged, Arrays.copyOf(bytes, bit / Byte.SIZE))) {
                assertThatThrownBy(() -> decodeToken(Base64.getUrlEncoder().encodeToString(candidate)))
                        .isInstanceOf(InvalidTokenException.class);
            }
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void randomEntriesWithAValidChecksumAreRejectedOrWellFormed(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        byte[] header = Arrays.copyOf(Base64.getUrlDecoder().decode(EMPTY.encode()), 9);
        int acceptedCount = 0;
        int rejectedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            int entryBytes = random.nextInt(24);
            ByteBuffer buffer = ByteBuffer.allocate(header.length + entryBytes + Integer.BYTES)
                    .put(header);
            for (int index = 0; index < entryBytes; index++) {
                buffer.put((byte) (random.nextBoolean() ? random.nextInt(3) : random.nextInt(256)));
            }
            CRC32C checksum = new CRC32C();
            checksum.update(buffer.array(), 0, buffer.position());
            String text = Base64.getUrlEncoder()
                    .encodeToString(buffer.putInt((int) checksum.getValue()).array());
            try {
                SessionToken token = decodeToken(text);
                acceptedCount++;
                SessionToken rebuilt = EMPTY;
                for (int shard = 0; shard < SHARD_COUNT; shard++) {
                    for (LogPoint point : token.getPoints(shard)) {
                        rebuilt = rebuilt.merge(EMPTY.advance(
                                shard, Epoch.of(point), point.getPosition(), point.getOriginFingerprint()));
                    }
                }
                assertThat(rebuilt).isEqualTo(token);
            } catch (InvalidTokenException e) {
                rejectedCount++;
            }
        }
        assertThat(acceptedCount).isGreaterThan(1_000);
        assertThat(rejectedCount).isGreaterThan(1_000);
    }
}
