package tidewell.drill.local;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import java.io.File;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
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
 * Gives a running JVM a slow disk, with no root and no switch in the node. It attaches as a Java agent, and puts a
 * sleep in front of the JDK's {@code FileChannel.force}, which every sync of a node goes through.
 */
public final class SlowSync implements ClassFileTransformer {
    private static final String CHANNEL = "sun.nio.ch.FileChannelImpl";
    private static final ClassDesc FILE = ClassDesc.of(File.class.getName());

    private final String dial;

    private SlowSync(String dial) {
        this.dial = dial;
    }

    /** The length of the file {@code dial} is the delay in milliseconds, so it can be set at once, even in a pause. */
    static void set(Path dial, long syncMillis) throws IOException {
        Files.write(dial, new byte[Math.toIntExact(syncMillis)]);
    }

    /** Makes the process obey the dial. It can take a busy JVM seconds. */
    static void attach(long pid, Path dial) throws IOException {
        Path jar = Files.createTempFile("tidewell-slow-sync", ".jar");
        try {
            writeAgent(jar);
            VirtualMachine machine = VirtualMachine.attach(Long.toString(pid));
            try {
                machine.loadAgent(jar.toString(), dial.toAbsolutePath().toString());
            } finally {
                machine.detach();
            }
        } catch (AttachNotSupportedException | AgentLoadException | AgentInitializationException problem) {
            throw new IOException("cannot slow the disk of process " + pid + ": " + problem.getMessage(), problem);
        } finally {
            Files.delete(jar);
        }
    }

    /** The jar holds only a manifest, as the process has this class on its class path. */
    private static void writeAgent(Path jar) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Agent-Class", SlowSync.class.getName());
        manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
        try (var file = Files.newOutputStream(jar)) {
            new JarOutputStream(file, manifest).close();
        }
    }

    /** Runs in the slowed process. */
    public static void agentmain(String dial, Instrumentation instrumentation)
            throws ClassNotFoundException, UnmodifiableClassException {
        var transformer = new SlowSync(dial);
        instrumentation.addTransformer(transformer, true);
        instrumentation.retransformClasses(Class.forName(CHANNEL));
        instrumentation.removeTransformer(transformer);
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, Class<?> type, ProtectionDomain domain, byte[] bytes) {
        if (!CHANNEL.replace('.', '/').equals(name)) {
            return null;
        }
        return ClassFile.of()
                .transformClass(
                        ClassFile.of().parse(bytes),
                        ClassTransform.transformingMethodBodies(
                                method -> method.methodName().equalsString("force"), new SleepFirst()));
    }

    /** Starts a method with {@code Thread.sleep(new File(dial).length())}. */
    private final class SleepFirst implements CodeTransform {
        @Override
        public void atStart(CodeBuilder code) {
            code.new_(FILE)
                    .dup()
                    .ldc(dial)
                    .invokespecial(FILE, INIT_NAME, MethodTypeDesc.of(CD_void, CD_String))
                    .invokevirtual(FILE, "length", MethodTypeDesc.of(CD_long))
                    .invokestatic(ClassDesc.of(Thread.class.getName()), "sleep", MethodTypeDesc.of(CD_void, CD_long));
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
        }
    }
}
