package dev.payoutdb.postgres;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Joiner;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A PostgreSQL primary and four asynchronous streaming standbys on consecutive loopback ports. */
final class PostgresCluster implements AutoCloseable {
    static final int SERVER_COUNT = 5;
    static final int PRIMARY = 0;
    /** PostgreSQL refuses to run as root. */
    private static final List<String> USER_PREFIX =
            System.getProperty("user.name").equals("root") ? List.of("runuser", "-u", "nobody", "--") : List.of();

    private final Path directory;
    private final int basePort;

    PostgresCluster(Path directory, int basePort) {
        this.directory = directory;
        this.basePort = basePort;
    }

    void start(Map<String, String> settings) throws IOException {
        Files.createDirectories(directory);
        if (!USER_PREFIX.isEmpty()) {
            Files.setOwner(
                    directory,
                    directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
        }
        runProgram(
                "initdb",
                "-D",
                "0",
                "-U",
                Database.USER,
                "-A",
                "trust",
                "--locale=C",
                "-E",
                "UTF8",
                "--no-sync",
                "--no-data-checksums");
        Files.writeString(
                directory.resolve("0/postgresql.conf"),
                Database.readResource("postgresql.conf")
                        + Joiner.on("\n").withKeyValueSeparator(" = ").join(settings));
        startServer(PRIMARY);
        runSql(PRIMARY, Database.readResource("schema.sql"));
        for (int server = 1; server < SERVER_COUNT; server++) {
            runProgram(
                    "pg_basebackup",
                    "-h",
                    Database.HOST,
                    "-p",
                    Integer.toString(basePort),
                    "-U",
                    Database.USER,
                    "-D",
                    Integer.toString(server),
                    "-R",
                    "-c",
                    "fast",
                    "--no-sync");
            startServer(server);
        }
    }

    /** Returns the rows, one on each line. */
    @CanIgnoreReturnValue
    String runSql(int server, String sql) {
        return runProgram(
                        "psql",
                        "-XqAt",
                        "-v",
                        "ON_ERROR_STOP=1",
                        "-h",
                        Database.HOST,
                        "-p",
                        Integer.toString(basePort + server),
                        "-U",
                        Database.USER,
                        "-d",
                        "postgres",
                        "-c",
                        sql)
                .strip();
    }

    long getPid(int server) {
        try {
            return Long.parseLong(Files.readAllLines(getPidFile(server)).getFirst());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void stallReplication() {
        for (int server = 1; server < SERVER_COUNT; server++) {
            runSql(server, "ALTER SYSTEM SET primary_conninfo = ''");
        }
        IntStream.range(1, SERVER_COUNT).parallel().forEach(server -> runSql(server, "SELECT pg_reload_conf()"));
    }

    /** Sends SIGKILL to all processes of the primary, and deletes its disk. */
    void destroyPrimary() throws IOException {
        ProcessHandle postmaster = ProcessHandle.of(getPid(PRIMARY)).orElseThrow();
        List<ProcessHandle> children = postmaster.descendants().toList();
        postmaster.destroyForcibly();
        children.forEach(ProcessHandle::destroyForcibly);
        MoreFiles.deleteRecursively(directory.resolve("0"), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    @Override
    public void close() {
        IntStream.range(0, SERVER_COUNT)
                .filter(server -> Files.exists(getPidFile(server)))
                .forEach(server -> runProgram("pg_ctl", "-D", Integer.toString(server), "-m", "immediate", "stop"));
    }

    private Path getPidFile(int server) {
        return directory.resolve(server + "/postmaster.pid");
    }

    private void startServer(int server) {
        runProgram(
                "pg_ctl",
                "-w",
                "-D",
                Integer.toString(server),
                "-o",
                "-p " + (basePort + server),
                "-l",
                server + ".log",
                "start");
    }

    @CanIgnoreReturnValue
    private String runProgram(String... command) {
        try {
            Process process = new ProcessBuilder(Stream.concat(USER_PREFIX.stream(), Stream.of(command))
                            .toList())
                    .directory(directory.toFile())
                    .redirectErrorStream(true)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            checkState(process.onExit().join().exitValue() == 0, "%s failed: %s", command[0], output);
            return output;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
