package dev.payoutdb.testbed.cluster;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that delays every {@code FileChannel.force} of a running process, so that the product needs no test switch.
 * That covers the journals and ZooKeeper's log, but not RocksDB.
 */
public final class FsyncDelayAgent {
    private FsyncDelayAgent() {}

    /** Sets the delay in {@code process}, which must not be paused. 0 restores the original code. */
    static void setDelay(OsProcess process, long delayMs, Path jarFile) {
        try {
            if (!Files.exists(jarFile)) {
                writeJar(jarFile);
            }
            VirtualMachine machine = VirtualMachine.attach(Long.toString(process.pid()));
            try {
                machine.loadAgent(jarFile.toString(), Long.toString(delayMs));
            } finally {
                machine.detach();
            }
        } catch (IOException | AttachNotSupportedException | AgentLoadException | AgentInitializationException e) {
            throw new ClusterException(
                    "Cannot set the fsync delay of pid=%d, which may be paused: %s".formatted(process.pid(), e), e);
        }
    }

    /** The JAR has only a manifest, because this class is on every process's class path. */
    private static void writeJar(Path jarFile) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Agent-Class", FsyncDelayAgent.class.getName());
        manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
        new JarOutputStream(Files.newOutputStream(jarFile), manifest).close();
    }

    /** A retransformation starts from the original class file, so each call replaces the previous delay. */
    public static void agentmain(String delayMs, Instrumentation instrumentation)
            throws ClassNotFoundException, UnmodifiableClassException {
        Class<?> channelClass = Class.forName("sun.nio.ch.FileChannelImpl");
        ClassFileTransformer transformer = new ClassFileTransformer() {
            @Override
            public byte @Nullable [] transform(
                    ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
                return channelClass.equals(redefined) && !delayMs.equals("0")
                        ? insertDelay(bytes, Long.parseLong(delayMs))
                        : null;
            }
        };
        instrumentation.addTransformer(transformer, true);
        try {
            instrumentation.retransformClasses(channelClass);
        } finally {
            instrumentation.removeTransformer(transformer);
        }
    }

    private static byte[] insertDelay(byte[] classBytes, long delayMs) {
        CodeTransform sleepFirst = new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                code.loadConstant(delayMs)
                        .invokestatic(
                                ClassDesc.of(Thread.class.getName()),
                                "sleep",
                                MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_long));
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
        return ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(classBytes),
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().equalsString("force"), sleepFirst));
    }
}
