package dev.payoutdb.testbed.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** A Java agent that advances the wall clock of a process's event loops, so that the product needs no option for that. */
public final class FastClockAgent implements ClassFileTransformer {
    static final long OFFSET_MS = 3_600_000;
    private static final String LOOP_CLASS_NAME = "dev/payoutdb/server/transport/NettyEventLoop";

    private FastClockAgent() {}

    /** Writes the agent's jar into {@code directory}, and returns the JVM options that load it. */
    static String createJvmOptions(Path directory) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", FastClockAgent.class.getName());
        Path jar = directory.resolve("fast-clock.jar");
        String entryName = FastClockAgent.class.getName().replace('.', '/') + ".class";
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest);
                InputStream input = FastClockAgent.class.getResourceAsStream("/" + entryName)) {
            output.putNextEntry(new JarEntry(entryName));
            input.transferTo(output);
        }
        // A class archive with linked classes excludes an agent.
        return "-Xshare:off -javaagent:" + jar;
    }

    public static void premain(@Nullable String arguments, Instrumentation instrumentation) {
        instrumentation.addTransformer(new FastClockAgent());
    }

    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader,
            @Nullable String className,
            @Nullable Class<?> redefinedClass,
            @Nullable ProtectionDomain domain,
            byte[] classBytes) {
        if (!LOOP_CLASS_NAME.equals(className)) {
            return null;
        }
        return ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(classBytes),
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().equalsString("currentTimeMillis"), (code, element) -> {
                                    code.with(element);
                                    if (element instanceof InvokeInstruction) {
                                        code.loadConstant(OFFSET_MS).ladd();
                                    }
                                }));
    }
}
