package dev.payoutdb.server.gateway.nacha;

import com.google.common.io.ByteSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;

/** One gateway's connection to shared {@code objects}. */
record MemoryArchive(Map<String, byte[]> objects, FaultPoint faults) implements Archive {
    @Override
    public Optional<InputStream> openObject(String name) throws IOException {
        return faults.runOperation(() -> Optional.ofNullable(objects.get(name)).map(ByteArrayInputStream::new));
    }

    @Override
    public boolean hasObject(String name) throws IOException {
        return faults.runOperation(() -> objects.containsKey(name));
    }

    @Override
    public boolean hasObjectAfter(String prefix, String name) throws IOException {
        return faults.runOperation(() ->
                objects.keySet().stream().anyMatch(other -> other.startsWith(prefix) && other.compareTo(name) > 0));
    }

    @Override
    public boolean createObject(String name, ByteSource content) throws IOException {
        byte[] bytes = content.read();
        return faults.runOperation(() -> objects.putIfAbsent(name, bytes) == null);
    }
}
