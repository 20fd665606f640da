package dev.payoutdb.core.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.proto.VersionAnnouncement;
import dev.payoutdb.core.version.ClusterVersion.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterVersionTest {
    private final List<Integer> storedVersions = new ArrayList<>();

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            an old build meets a new one,             6, 6, 0,  6, 7, 0,  ACCEPT, 6
            a new build meets an old one,             6, 7, 0,  6, 6, 0,  ACCEPT, 6
            the finalization spreads,                 6, 7, 0,  6, 7, 7,  ACCEPT, 7
            a finalized process meets an old disk,    6, 7, 7,  6, 7, 0,  ACCEPT, 7
            a finalized process meets an old build,   6, 7, 7,  6, 6, 0,  REFUSE, 7
            an old build meets a finalized process,   6, 6, 0,  6, 7, 7,  EXIT,   6
            a peer has skipped a finalization,        6, 7, 0,  7, 8, 0,  REFUSE, 6
            this build has skipped a finalization,    7, 8, 0,  6, 7, 6,  REFUSE, 7
            a router rolls back from the build after, 6, 7, 0,  7, 8, 7,  ACCEPT, 7
            the build after starts on an empty disk,  7, 8, 0,  6, 7, 7,  ACCEPT, 7
            """)
    void acceptsOnlyAPeerWithTheSameVersion(
            String description,
            int oldest,
            int newest,
            int finalized,
            int peerOldest,
            int peerNewest,
            int peerFinalized,
            Verdict expectedVerdict,
            int expectedVersion) {
        ClusterVersion version = createVersion(oldest, newest, finalized);

        assertThat(version.receiveAnnouncement(
                        createVersion(peerOldest, peerNewest, peerFinalized).getAnnouncement()))
                .as(description)
                .isEqualTo(expectedVerdict);
        assertThat(version.getVersionInEffect()).isEqualTo(expectedVersion);
    }

    @Test
    void keepsRunningBesideOneFinalizedDisk() {
        ClusterVersion version = createVersion(6, 6, 0);
        assertThat(version.receiveAnnouncement(version.getAnnouncement())).isEqualTo(Verdict.ACCEPT);

        assertThat(version.receiveAnnouncement(createVersion(6, 7, 7).getAnnouncement()))
                .isEqualTo(Verdict.REFUSE);
    }

    @Test
    void storesAVersionOnceAndNeverLowersIt() {
        ClusterVersion version = createVersion(6, 7, 0);
        VersionAnnouncement finalized = createVersion(6, 7, 7).getAnnouncement();

        assertThat(List.of(version.receiveAnnouncement(finalized), version.receiveAnnouncement(finalized)))
                .containsOnly(Verdict.ACCEPT);
        version.finalizeVersion(6);

        assertThat(storedVersions).containsExactly(7);
        assertThat(version.getVersionInEffect()).isEqualTo(7);
    }

    @Test
    void usesNoVersionThatItCouldNotStore() {
        ClusterVersion version = new ClusterVersion(new VersionRange(6, 7), 0, _ -> {
            throw new IllegalStateException("The disk is full");
        });

        assertThatThrownBy(() -> version.finalizeVersion(7)).hasMessage("The disk is full");
        assertThat(version.getVersionInEffect()).isEqualTo(6);
    }

    private ClusterVersion createVersion(int oldest, int newest, int finalized) {
        return new ClusterVersion(new VersionRange(oldest, newest), finalized, storedVersions::add);
    }
}
