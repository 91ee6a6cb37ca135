package tidewell.verification.machine;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * Loads the product apart from the real one, with some of its calls going to methods that are marked {@link Replaces}. The
 * core is given its machine, but routes and commands block on the JDK's own clock and threads. So they run unchanged.
 */
public final class Rewiring extends ClassLoader {
    /** Logging is set up once for the JVM, so all runs must report to the same classes. */
    private static final List<String> SHARED = List.of(
            "tidewell.verification.world.SwallowedErrors",
            "tidewell.verification.world.Timeline",
            "tidewell.verification.world.Check",
            "tidewell.verification.world.Run");

    private record Call(ClassDesc owner, String name, String type) {}

    private final Map<Call, DirectMethodHandleDesc> replacements = new HashMap<>();
    private final Optional<Path> changedClasses;

    /** A class that is in {@code changedClasses} takes the place of the product's. */
    public Rewiring(List<Class<?>> standIns, Optional<Path> changedClasses) {
        super(Rewiring.class.getClassLoader());
        this.changedClasses = changedClasses;
        standIns.forEach(type -> List.of(type.getMethods()).forEach(this::note));
    }

    private void note(Method method) {
        Replaces replaces = method.getAnnotation(Replaces.class);
        if (replaces == null) {
            return;
        }
        var type = MethodType.methodType(method.getReturnType(), method.getParameterTypes());
        var standIn = MethodHandleDesc.ofMethod(
                DirectMethodHandleDesc.Kind.STATIC,
                describe(method.getDeclaringClass()),
                method.getName(),
                MethodTypeDesc.ofDescriptor(type.descriptorString()));
        for (Class<?> owner : replaces.value()) {
            boolean hasReceiver = type.parameterCount() > 0
                    && type.parameterType(0).isAssignableFrom(owner)
                    && !isStaticIn(owner, method);
            MethodType called = hasReceiver ? type.dropParameterTypes(0, 1) : type;
            replacements.put(new Call(describe(owner), method.getName(), called.descriptorString()), standIn);
        }
    }

    /** A thread is a task too, so the first parameter alone does not tell. */
    private static boolean isStaticIn(Class<?> owner, Method standIn) {
        return Stream.of(owner.getMethods())
                .anyMatch(own -> Modifier.isStatic(own.getModifiers())
                        && own.getName().equals(standIn.getName())
                        && Arrays.equals(own.getParameterTypes(), standIn.getParameterTypes()));
    }

    private static ClassDesc describe(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("tidewell.") || SHARED.stream().anyMatch(name::startsWith)) {
            return super.loadClass(name, resolve);
        }
        Class<?> loaded = findLoadedClass(name);
        return loaded != null ? loaded : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String file = name.replace('.', '/') + ".class";
        Optional<Path> changed =
                changedClasses.map(folder -> folder.resolve(file)).filter(Files::exists);
        try (InputStream in = changed.isPresent() ? Files.newInputStream(changed.get()) : getResourceAsStream(file)) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = name.startsWith("tidewell.verification.") ? in.readAllBytes() : rewire(in.readAllBytes());
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] rewire(byte[] bytes) {
        ClassModel model = ClassFile.of().parse(bytes);
        boolean concerned = StreamSupport.stream(model.constantPool().spliterator(), false)
                .anyMatch(entry -> entry instanceof MemberRefEntry member
                        && standInFor(member).isPresent());
        return concerned
                ? ClassFile.of().transformClass(model, ClassTransform.transformingMethodBodies(this::rewire))
                : bytes;
    }

    private void rewire(CodeBuilder code, CodeElement element) {
        switch (element) {
            case InvokeInstruction call ->
                standInFor(call.method())
                        .ifPresentOrElse(
                                to -> code.invokestatic(to.owner(), to.methodName(), to.invocationType()),
                                () -> code.with(call));
            case InvokeDynamicInstruction lambda -> {
                DynamicCallSiteDesc site = lambda.invokedynamic().asSymbol();
                code.invokedynamic(site.withArgs(
                        lambda.bootstrapArgs().stream().map(this::rewire).toArray(ConstantDesc[]::new)));
            }
            default -> code.with(element);
        }
    }

    private ConstantDesc rewire(ConstantDesc argument) {
        return argument instanceof DirectMethodHandleDesc handle
                ? replacements.getOrDefault(
                        new Call(handle.owner(), handle.methodName(), handle.lookupDescriptor()), handle)
                : argument;
    }

    private Optional<DirectMethodHandleDesc> standInFor(MemberRefEntry member) {
        return Optional.ofNullable(replacements.get(new Call(
                member.owner().asSymbol(),
                member.name().stringValue(),
                member.type().stringValue())));
    }
}
