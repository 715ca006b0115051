package io.twinlog.faults.disk;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that stands before every write of a node's stores. Its argument is a file that holds {@code delay-ms=N},
 * {@code hang} or {@code full}. Anything else is a healthy disk. It is one class that needs only the JDK, so it also
 * fits a node of an older release.
 */
public final class DiskAgent implements ClassFileTransformer {
    private static final String STORAGE = "io/twinlog/server/storage/";
    private static final Set<String> WRITERS =
            Set.of(STORAGE + "Database", STORAGE + "CheckpointWriter", STORAGE + "StoreFolder");
    private static final Set<String> WRITES =
            Set.of("org/rocksdb/RocksDB.write", "org/rocksdb/Checkpoint.createCheckpoint", "java/nio/file/Files.write");

    private static volatile Path faultFile = Path.of("");

    private final Set<String> changed = new HashSet<>();

    /** Stops the process if the storage code has changed so much that a fault test would inject nothing. */
    public static void premain(String argument, Instrumentation instrumentation) throws ClassNotFoundException {
        faultFile = Path.of(argument);
        DiskAgent agent = new DiskAgent();
        instrumentation.addTransformer(agent);
        for (String writer : WRITERS) {
            Class.forName(writer.replace('/', '.'), false, ClassLoader.getSystemClassLoader());
        }
        instrumentation.removeTransformer(agent);
        if (!agent.changed.equals(WRITERS)) {
            throw new IllegalStateException("of " + WRITERS + ", only " + agent.changed + " call one of " + WRITES);
        }
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
        if (name == null || !WRITERS.contains(name)) {
            return null;
        }
        ClassFile classes = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.defaultResolver().orElse(ClassHierarchyResolver.ofResourceParsing(loader))));
        Set<String> found = new HashSet<>();
        byte[] result =
                classes.transformClass(classes.parse(bytes), ClassTransform.transformingMethodBodies((code, next) -> {
                    if (next instanceof InvokeInstruction call
                            && WRITES.contains(call.owner().asInternalName() + "." + call.name())) {
                        code.invokestatic(
                                ClassDesc.of(DiskAgent.class.getName()), "beforeWrite", ConstantDescs.MTD_void);
                        found.add(name);
                    }
                    code.with(next);
                }));
        changed.addAll(found);
        return result;
    }

    public static void beforeWrite() throws IOException {
        String fault = read();
        while (fault.equals("hang")) {
            pause(10);
            fault = read();
        }
        if (fault.equals("full")) {
            throw new IOException("No space left on device (injected)");
        }
        if (fault.matches("delay-ms=[0-9]{1,9}")) {
            pause(Long.parseLong(fault.substring(fault.indexOf('=') + 1)));
        }
    }

    private static String read() throws IOException {
        try {
            return Files.readString(faultFile).strip();
        } catch (NoSuchFileException e) {
            return "";
        }
    }

    private static void pause(long millis) {
        long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        while (end - System.nanoTime() > 0) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }
}
