package io.twinlog.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.twinlog.broker.Resumption;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Claimant;
import io.twinlog.registry.Standing;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** A ticket is a {@link Resumption} and its HMAC, whose key depends on the cluster and the broker. For one thread. */
final class Tickets {
    private static final String ALGORITHM = "HmacSHA256";
    private static final int MAC_BYTES = 32;

    /** A later release must go on reading both forms, since agents are upgraded under connected devices. */
    private static final byte WITHOUT_USER_VERSION = 1;

    private static final byte WITH_USER_VERSION = 2;

    private final Mac mac;
    private final ByteBuf buffer = Unpooled.buffer();
    private final DataOutput toBuffer = new ByteBufOutputStream(buffer);

    Tickets(byte[] secret, long clusterId, String broker) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret, ALGORITHM));
            mac.init(new SecretKeySpec(mac.doFinal((clusterId + ":" + broker).getBytes(UTF_8)), ALGORITHM));
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    String issue(Resumption resumption) {
        buffer.clear();
        try {
            write(resumption, toBuffer);
        } catch (IOException tooLong) {
            throw new UncheckedIOException(tooLong);
        }
        mac.update(buffer.array(), buffer.arrayOffset(), buffer.readableBytes());
        buffer.writeBytes(mac.doFinal());
        return Base64.getUrlEncoder().withoutPadding().encodeToString(ByteBufUtil.getBytes(buffer));
    }

    /** Empty unless {@link #issue} made exactly this text, with the same key. */
    Optional<Resumption> redeem(String ticket) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(ticket);
            int length = bytes.length - MAC_BYTES;
            boolean isGenuine = length > 0
                    && (bytes[0] == WITHOUT_USER_VERSION || bytes[0] == WITH_USER_VERSION)
                    && MessageDigest.isEqual(
                            mac.doFinal(Arrays.copyOf(bytes, length)), Arrays.copyOfRange(bytes, length, bytes.length))
                    && Base64.getUrlEncoder()
                            .withoutPadding()
                            .encodeToString(bytes)
                            .equals(ticket);
            return isGenuine
                    ? Optional.of(read(new DataInputStream(new ByteArrayInputStream(bytes, 0, length))))
                    : Optional.empty();
        } catch (IllegalArgumentException | IOException malformed) {
            return Optional.empty();
        }
    }

    private static void write(Resumption resumption, DataOutput out) throws IOException {
        Standing standing = resumption.standing();
        Version userVersion = resumption.userVersion();
        out.writeByte(userVersion == null ? WITHOUT_USER_VERSION : WITH_USER_VERSION);
        if (userVersion != null) {
            out.write(userVersion.toBytes());
        }
        out.write(standing.admittedAt().toBytes());
        out.writeUTF(standing.clientId());
        out.writeUTF(standing.connection());
        out.writeBoolean(standing.wantedAFreeId());
        out.writeUTF(resumption.user());
        out.writeBoolean(Objects.requireNonNull(standing.claimant()).isEntitled());
        out.writeInt(resumption.roles().size());
        for (String role : resumption.roles()) {
            out.writeUTF(role);
        }
        writeOptional(resumption.tenant(), out);
        writeOptional(resumption.address(), out);
        out.writeLong(resumption.connectedAt());
        out.writeUTF(resumption.hashFingerprint());
        // Release 0.8 reads no further.
        out.writeLong(resumption.userStamp());
    }

    private static Resumption read(DataInputStream in) throws IOException {
        Version userVersion = in.readByte() == WITH_USER_VERSION ? readVersion(in) : null;
        Version admittedAt = readVersion(in);
        Standing standing = new Standing(
                in.readUTF(), in.readUTF(), admittedAt, in.readBoolean(), new Claimant(in.readUTF(), in.readBoolean()));
        Set<String> roles = new HashSet<>();
        for (int left = in.readInt(); left > 0; left--) {
            roles.add(in.readUTF());
        }
        return new Resumption(
                standing,
                roles,
                readOptional(in),
                readOptional(in),
                in.readLong(),
                in.readUTF(),
                userVersion,
                in.available() > 0 ? in.readLong() : 0);
    }

    private static Version readVersion(DataInput in) throws IOException {
        byte[] bytes = new byte[Version.BYTES];
        in.readFully(bytes);
        return Version.fromBytes(bytes);
    }

    private static void writeOptional(@Nullable String text, DataOutput out) throws IOException {
        out.writeBoolean(text != null);
        if (text != null) {
            out.writeUTF(text);
        }
    }

    private static @Nullable String readOptional(DataInput in) throws IOException {
        return in.readBoolean() ? in.readUTF() : null;
    }
}
