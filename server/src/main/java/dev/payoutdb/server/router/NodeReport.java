package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.topology.ProcessSpec;
import org.jspecify.annotations.Nullable;

/**
 * What a router knows of a node.
 *
 * @param status the last status received, or null if there was none
 * @param reachable the node has answered its recent status queries
 * @param statusAgeMs the time since {@code status} was received
 */
public record NodeReport(
        ProcessSpec process, @Nullable NodeStatus status, boolean reachable, long statusAgeMs, double roundTripMs) {}
