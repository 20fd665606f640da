# Certificate revocation

## Problem

A process's certificate is valid for 825 days, and its name is its authorization: a stolen node key can seal that shard's
witnesses and hand batches to a gateway. The only remedies were to remove the name from the topology and restart every
process, or to generate all secrets again.

## Options

| Option | For | Against |
|---|---|---|
| A signed CRL in each secrets directory | Standard | A second file to distribute and reload. TLS libraries check it at the handshake only, so an open connection survives. It expires, which can stop a cluster. |
| OCSP | No distribution | A responder on the failover path |
| Short-lived certificates | No list | The authority's key must be online |
| **Serial numbers in the topology file** | That file is already copied to every machine, validated, and reloaded within 2 s | Unsigned, but whoever can write the topology can already redirect the process |

Only the last was built. `Connection` checks the peer's serial number after the handshake and at each 250 ms tick, as
dialer and as listener, so open connections close too. A process whose own certificate is listed refuses to start, and says why.

`payoutdb revoke` writes the topology before it issues the new certificate, because that overwrites the only record of the
old serial number. It also [raises a generation](bugs/revocation-misses-earlier-certificates.md), which covers the process's earlier certificates.

## ZooKeeper and HTTPS

ZooKeeper 3.9.6 builds its own trust manager. `ssl.crl` turns on the JDK's revocation checker, which needs a distribution
point. Its authority signs only three certificates, so `revoke` of a coordinator replaces the authority instead. Each
coordinator [restarts its member](bugs/revoked-zookeeper-key-stays-valid.md) when it gets the new files. Payouts continue meanwhile.

HTTPS clients are outside the product. An exposed HTTPS key needs a new HTTPS authority, by hand.

## Tests

`NettyNetworkTest` revokes over real TLS sockets: an open connection closes, a new one is refused in both directions, and
the replaced certificate connects. `DeploymentSecretsTest` checks that no coordinator's trust store accepts the old
ZooKeeper certificate. `ClusterCommandsIT` revokes a running primary.

On a local cluster of one shard under `bench load` (300 payouts and 1,000 reads a second), the primary, a gateway, a witness, a
router and a coordinator were revoked in turn, and restarted with their new keys. A witness and the standby refused the primary within 1.3 s of the
command's end, and the shard failed over. All three coordinators were restarted for the new authority, and a switchover then
succeeded. P1 to P4 held over 51,875 payouts, and none was uncertain. A local cluster's coordinators have their own copies of
the topology, which need the serial number like those on other machines.
