package dev.payoutdb.server.config;

/**
 * The ZooKeeper member that a coordinator embeds. The member binds these addresses, and the others dial them.
 *
 * @param id the member's ID, 1 to 255, which never changes. The highest wins a tied election, so it belongs in the third site.
 */
public record ZooKeeperConfig(int id, Address quorumAddress, Address electionAddress, Address clientAddress) {}
