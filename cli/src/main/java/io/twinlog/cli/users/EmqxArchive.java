package io.twinlog.cli.users;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;

/** The archive of {@code emqx ctl data export}. Its tables are Mnesia backups: Erlang terms, each in a frame of {@code disk_log}. */
public final class EmqxArchive {
    private static final long CLOSED_LOG = 0x0102030463584d0bL;
    private static final int FRAME_MARK = 0x62574c41;

    /** A longer frame has another header. No user needs one. */
    private static final int MOST_FRAME_BYTES = 65_527;

    private static final int MOST_SETTINGS_BYTES = 16 << 20;

    // The tags of Erlang's external term format.
    private static final byte VERSION = (byte) 131;
    private static final byte TUPLE = 104;
    private static final byte BINARY = 109;
    private static final byte ATOM = 100;
    private static final byte UTF8_ATOM = 118;
    private static final byte SMALL_UTF8_ATOM = 119;

    private EmqxArchive() {}

    /** Leaves the stream where it is. */
    public static boolean isGzip(BufferedInputStream in) throws IOException {
        in.mark(2);
        int magic = in.read() | (in.read() << 8);
        in.reset();
        return magic == GZIPInputStream.GZIP_MAGIC;
    }

    public static UserFile read(InputStream in, EmqxUsers reader) {
        UserFile file = new UserFile(new BufferedReader(Reader.nullReader()), () -> {});
        try (InputStream unzipped = new GZIPInputStream(in)) {
            TarArchiveInputStream tar = new TarArchiveInputStream(new BufferedInputStream(unzipped));
            for (TarArchiveEntry entry = tar.getNextEntry(); entry != null; entry = tar.getNextEntry()) {
                if (entry.getName().matches(".*/mnesia/emqx_authn_mnesia(_ns)?")) {
                    readTable(new DataInputStream(tar), entry.getSize(), file, reader);
                } else if (entry.getName().endsWith("/cluster.hocon")) {
                    reader.checkSettings(new String(tar.readNBytes(MOST_SETTINGS_BYTES), UTF_8));
                }
            }
            // The checksum comes last.
            unzipped.transferTo(OutputStream.nullOutputStream());
        } catch (IOException damaged) {
            throw ErrorCode.BAD_REQUEST.failure("the archive is damaged or cut short: " + damaged.getMessage());
        }
        reader.checkAlgorithmIsKnown();
        return file;
    }

    private static void readTable(DataInputStream log, long size, UserFile file, EmqxUsers reader) throws IOException {
        require(log.readLong() == CLOSED_LOG);
        for (long at = Long.BYTES; at < size; ) {
            int length = log.readInt();
            require(log.readInt() == FRAME_MARK && length >= 0 && length <= MOST_FRAME_BYTES);
            ByteBuffer term = ByteBuffer.wrap(log.readNBytes(length));
            try {
                require(term.get() == VERSION);
                int fields = tuple(term);
                String kind = text(term);
                if (!kind.equals("log_header") && !kind.equals("schema")) {
                    require(fields >= 5);
                    Input user = user(term);
                    file.add("user " + Failure.quote(user.field("user_id").text()), () -> reader.user(user));
                }
            } catch (BufferUnderflowException cutShort) {
                require(false);
            }
            at += Long.BYTES + length;
        }
    }

    /** Its key is {@code {Group, Name}}, or {@code {Namespace, Group, Name}}. */
    private static Input user(ByteBuffer term) throws CharacterCodingException {
        ObjectNode user = JsonNodeFactory.instance.objectNode();
        int parts = tuple(term);
        require(parts == 2 || parts == 3);
        return Input.root(user.put("namespace", parts == 3 ? text(term) : "")
                .put("user_group", text(term))
                .put("user_id", text(term))
                .put("password_hash", text(term))
                .put("salt", text(term))
                .put("is_superuser", text(term)));
    }

    private static int tuple(ByteBuffer term) {
        require(term.get() == TUPLE);
        return Byte.toUnsignedInt(term.get());
    }

    private static String text(ByteBuffer term) throws CharacterCodingException {
        int length = switch (term.get()) {
            case BINARY -> term.getInt();
            case ATOM, UTF8_ATOM -> Short.toUnsignedInt(term.getShort());
            case SMALL_UTF8_ATOM -> Byte.toUnsignedInt(term.get());
            default -> -1;
        };
        require(length >= 0 && length <= term.remaining());
        ByteBuffer bytes = term.slice(term.position(), length);
        term.position(term.position() + length);
        return UTF_8.newDecoder().decode(bytes).toString();
    }

    private static void require(boolean isAsExpected) {
        if (!isAsExpected) {
            throw ErrorCode.BAD_REQUEST.failure("the archive's table of users is damaged, or of an unknown form");
        }
    }
}
