package dev.payoutdb.testbed.provider;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** An HTTP/1.1 server on plain sockets, for faults that an HTTP library hides. It answers with no receipts. */
final class SocketBank implements AutoCloseable {
    static final int NO_STATUS = 0;

    /** The answer to {@code Expect: 100-continue}. */
    volatile int expectationStatus = 100;

    /** The raw replies to the next requests with a body. */
    final Queue<String> scriptedReplies = new ConcurrentLinkedQueue<>();

    /** The first line of every request so far, in lower case. */
    final Queue<String> requestLines = new ConcurrentLinkedQueue<>();

    /** Closes each connection at once, like a server that refuses the handshake. */
    volatile boolean closesConnections;

    private final Set<Socket> scriptedSockets = ConcurrentHashMap.newKeySet();

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Set<Socket> liveSockets = ConcurrentHashMap.newKeySet();
    private final AtomicInteger bodyCount = new AtomicInteger();
    private final AtomicInteger expectationCount = new AtomicInteger();

    SocketBank() throws IOException {
        Thread.startVirtualThread(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** Returns the number of requests of whose body at least one byte was read. */
    int getBodyCount() {
        return bodyCount.get();
    }

    int getConnectionCount() {
        return liveSockets.size();
    }

    boolean areScriptedConnectionsClosed() {
        return scriptedSockets.stream().allMatch(Socket::isClosed);
    }

    int getExpectationCount() {
        return expectationCount.get();
    }

    /** Acts like a machine after a power cycle: it sends no FIN, and resets an old connection at its next request. */
    void restartSilently() {
        liveSockets.clear();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket socket = listener.accept();
                liveSockets.add(socket);
                Thread.startVirtualThread(() -> serveConnection(socket));
            }
        } catch (IOException _) {
            // The listener is closed.
        }
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            if (closesConnections) {
                return;
            }
            socket.setSoLinger(true, 0);
            BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            for (List<String> headers = readHeaders(input); !headers.isEmpty(); headers = readHeaders(input)) {
                requestLines.add(headers.getFirst());

                if (!liveSockets.contains(socket)) {
                    return;
                }
                serveRequest(socket, input, headers);
            }
        } catch (IOException _) {
            // The client has closed the connection.
        }
    }

    private void serveRequest(Socket socket, BufferedReader input, List<String> headers) throws IOException {
        if (headers.contains("expect: 100-continue")) {
            expectationCount.incrementAndGet();
            if (expectationStatus != NO_STATUS) {
                writeReply(socket, expectationStatus, "");
            }
        }
        int bodyLength = headers.stream()
                .filter(header -> header.startsWith("content-length: "))
                .mapToInt(header -> Integer.parseInt(header.substring(header.indexOf(' ') + 1)))
                .sum();
        if (bodyLength > 0 && input.skip(bodyLength) > 0) {
            bodyCount.incrementAndGet();
            if (!scriptedReplies.isEmpty()) {
                scriptedSockets.add(socket);
                socket.getOutputStream().write(scriptedReplies.remove().getBytes(ISO_8859_1));
                return;
            }
        }
        String reply = bodyLength == 0
                ? formatReply(200, "Max-Payouts-Per-Request: 1000\r\n", "{\"data\": []}")
                : formatReply(200, "", "{\"receipts\": []}");
        socket.getOutputStream().write(reply.getBytes(ISO_8859_1));
    }

    private static List<String> readHeaders(BufferedReader input) throws IOException {
        List<String> headers = new ArrayList<>();
        for (String line = input.readLine(); line != null && !line.isEmpty(); line = input.readLine()) {
            headers.add(line.toLowerCase(Locale.ROOT));
        }
        return headers;
    }

    private static void writeReply(Socket socket, int status, String body) throws IOException {
        socket.getOutputStream().write(formatReply(status, "", body).getBytes(ISO_8859_1));
    }

    static String formatReply(int status, String headerLines, String body) {
        return "HTTP/1.1 %d Status\r\n%sContent-Length: %d\r\n\r\n%s"
                .formatted(status, headerLines, body.length(), body);
    }
}
