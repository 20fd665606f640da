# A gateway's certificate could write, list and cancel payouts

**Found by** a model, reviewing the write relays. The manual listed it as a limit.

**Symptom.** A node believed the router's name in a relayed message. So any holder of a gateway's key could act as a router, or acknowledge a write as a node.

**Cause.** TLS authenticated each hop, and nothing authenticated the two ends.

**Fix.** Each relayed message has its source's certificate, and a MAC of both names and the content. The ends derive the key by ECDH from their transport keys, and check the certificate as for a connection, revocation included.
A status query needs no MAC, since a gateway may send one itself. So the probe that finds a relay also exchanges the certificates.

A signature on each message was rejected. Probes multiply while a primary is slow, and each would cost its event loop public-key operations.

**Cost.** About 500 bytes and one HMAC for each relayed message, and one key agreement for each peer. The transport key now serves for signatures and for key agreement. A gateway can still read, delay and repeat what it relays.

**Test.** `NettyNetworkTest.acceptsOnlyTheRelayedMessagesThatTheirSourceHasSent`. `WriteRouteIT` relays through real processes.
