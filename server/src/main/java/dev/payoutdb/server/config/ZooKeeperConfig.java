package dev.payoutdb.server.config;

import org.jspecify.annotations.Nullable;

/**
 * The ZooKeeper member that a coordinator embeds. The member binds these addresses, and the others dial them.
 *
 * @param id the member's ID, 1 to 255, which never changes. The highest wins a tied election, so it belongs in the third site.
 * @param translated this file reaches the member through a proxy or NAT, so its addresses may differ from other files'
 */
public record ZooKeeperConfig(
        int id,
        Address quorumAddress,
        Address electionAddress,
        Address clientAddress,
        @Nullable Boolean translated) {
    public ZooKeeperConfig(int id, Address quorumAddress, Address electionAddress, Address clientAddress) {
        this(id, quorumAddress, electionAddress, clientAddress, null);
    }

    public ZooKeeperConfig markTranslated() {
        return new ZooKeeperConfig(id, quorumAddress, electionAddress, clientAddress, true);
    }
}
