package dev.koru.simulator.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** A Java agent that delays each fsync of an otherwise unmodified server by the milliseconds in a control file. */
public final class SyncDelayAgent implements ClassFileTransformer {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static volatile Path controlFile = Path.of("");

    private SyncDelayAgent() {}

    public static void premain(String controlPath, Instrumentation instrumentation) {
        controlFile = Path.of(controlPath);
        instrumentation.addTransformer(new SyncDelayAgent());
    }

    /** Runs before each {@code FileChannel.force}. It rereads the delay while it waits, so that a stall can end. */
    public static void delaySync() {
        long startNanos = System.nanoTime();
        try {
            while (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
                    < Long.parseLong(Files.readString(controlFile))) {
                LockSupport.parkNanos(POLL_NANOS);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader,
            @Nullable String className,
            Class<?> redefined,
            ProtectionDomain domain,
            byte[] classFile) {
        if (className == null || !className.startsWith("dev/koru/runtime/")) {
            return null;
        }
        ClassWriter writer = new ClassWriter(0);
        new ClassReader(classFile).accept(new SyncCallRewriter(writer), 0);
        return writer.toByteArray();
    }

    private static final class SyncCallRewriter extends ClassVisitor {
        SyncCallRewriter(ClassWriter writer) {
            super(Opcodes.ASM9, writer);
        }

        @Override
        public MethodVisitor visitMethod(
                int access, String name, String descriptor, String signature, String[] exceptions) {
            return new MethodVisitor(api, super.visitMethod(access, name, descriptor, signature, exceptions)) {
                @Override
                public void visitMethodInsn(int opcode, String owner, String method, String type, boolean isInterface) {
                    if (owner.equals("java/nio/channels/FileChannel") && method.equals("force")) {
                        super.visitMethodInsn(
                                Opcodes.INVOKESTATIC,
                                Type.getInternalName(SyncDelayAgent.class),
                                "delaySync",
                                "()V",
                                false);
                    }
                    super.visitMethodInsn(opcode, owner, method, type, isInterface);
                }
            };
        }
    }
}
