package dev.payoutdb.server.process;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Writes the {@code -XX:SharedClassListFile} from which {@code bin/payoutdb} dumps a node's class archive. It names every
 * class and lambda that a node can reach, so that a failover need not link them. See journal/class-archive.md.
 */
public final class ClassListMain {
    /** The references of a library's class are not followed. */
    private static final String PRODUCT_PREFIX = "dev/payoutdb/";

    private ClassListMain() {}

    /** The only argument is the output file. */
    public static void main(String[] arguments) throws IOException {
        Deque<String> queue =
                new ArrayDeque<>(List.of(NodeService.class.getName().replace('.', '/')));
        Set<String> classNames = new LinkedHashSet<>(queue);
        List<String> linkLines = new ArrayList<>();
        while (!queue.isEmpty()) {
            String name = queue.remove();
            StringBuilder callSiteIndexes = new StringBuilder();
            for (PoolEntry entry : readConstantPool(name)) {
                if (entry instanceof InvokeDynamicEntry) {
                    callSiteIndexes.append(' ').append(entry.index());
                } else if (entry instanceof ClassEntry type
                        && type.asSymbol().isClassOrInterface()
                        && classNames.add(type.asInternalName())
                        && type.asInternalName().startsWith(PRODUCT_PREFIX)) {
                    queue.add(type.asInternalName());
                }
            }
            if (!callSiteIndexes.isEmpty()) {
                linkLines.add("@cp " + name + callSiteIndexes);
            }
        }
        // The archive replaces the JDK's own, so it needs that one's classes too.
        List<String> lines =
                new ArrayList<>(Files.readAllLines(Path.of(System.getProperty("java.home"), "lib", "classlist")));
        lines.addAll(classNames);
        lines.addAll(linkLines);
        Files.write(Path.of(arguments[0]), lines);
    }

    private static Iterable<PoolEntry> readConstantPool(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(ClassLoader.getSystemResourceAsStream(name + ".class"), name)) {
            return ClassFile.of().parse(input.readAllBytes()).constantPool();
        }
    }
}
