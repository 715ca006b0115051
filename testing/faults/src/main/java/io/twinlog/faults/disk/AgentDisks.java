package io.twinlog.faults.disk;

import io.twinlog.measure.FaultyDisks;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** Gives a node the {@link DiskAgent}. Java takes an agent only as a jar, so this writes one beside the fault file. */
public final class AgentDisks implements FaultyDisks {
    @Override
    public String jvmFlag(Path faultFile) {
        Path file = faultFile.toAbsolutePath();
        Path jar = file.resolveSibling("disk-agent.jar");
        try {
            if (!Files.exists(jar)) {
                Files.createDirectories(jar.getParent());
                write(jar);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return "-javaagent:" + jar + "=" + file;
    }

    private static void write(Path jar) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", DiskAgent.class.getName());
        String classFile = DiskAgent.class.getName().replace('.', '/') + ".class";
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar), manifest);
                InputStream in = Objects.requireNonNull(DiskAgent.class.getResourceAsStream("/" + classFile))) {
            out.putNextEntry(new JarEntry(classFile));
            in.transferTo(out);
        }
    }
}
