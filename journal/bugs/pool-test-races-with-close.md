# A test of the load generator raced with closing connections

**Found by** `ConnectionPoolTest.sendsRequestAfterThousandsOfIdleConnectionsHaveClosed`, which timed out once on an overloaded machine.

**Symptom.** The server never got the last request.

**Cause,** by reading. The test waited until the server had closed 4,000 connections, but not until the client's event loop had read those closes.
The pool could then write to a closed connection, and it never resends.

**Fix.** The test also waits for 40 consecutive timers on the client's event loop, which polls its sockets between them. Its timeout and its assertion are unchanged.
A retry was rejected, because it would hide the lost acquisition that the test is for.

**Cost.** None. The product is unchanged.
