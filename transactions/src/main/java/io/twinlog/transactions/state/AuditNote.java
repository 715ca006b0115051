package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.UUID;

/**
 * An administrative action, or a refusal.
 *
 * @param timeMillis by the wall clock of the node that saw it
 * @param node the one that saw it, or empty for the lock manager
 * @param address the caller's, or empty if that is unknown
 * @param action words such as {@code drop table}
 * @param refusal why it failed, or empty
 * @param count how many alike it stands for
 */
public record AuditNote(
        long timeMillis,
        String node,
        String credential,
        String address,
        String action,
        String target,
        String refusal,
        long count) {
    public static final int MOST_CHARS = 512;

    /** For the target of what was done. The longest rights fit, so that no grant can hide behind others. */
    public static final int MOST_TARGET_CHARS = 40_000;

    public AuditNote {
        action = cut(action);
        target = cut(target, refusal.isEmpty() ? MOST_TARGET_CHARS : MOST_CHARS);
        refusal = cut(refusal);
    }

    public AuditNote seenBy(String seat) {
        return new AuditNote(timeMillis, seat, credential, address, action, target, refusal, count);
    }

    public AuditNote at(long otherMillis) {
        return new AuditNote(otherMillis, node, credential, address, action, target, refusal, count);
    }

    public long fingerprint() {
        ByteSink bytes = new ByteSink();
        write(bytes);
        UUID hash = UUID.nameUUIDFromBytes(bytes.toByteArray());
        return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
    }

    public static String cut(String text) {
        return cut(text, MOST_CHARS);
    }

    public static String cut(String text, int mostChars) {
        if (text.length() <= mostChars) {
            return text;
        }
        int end = mostChars - "...".length();
        return text.substring(0, Character.isHighSurrogate(text.charAt(end - 1)) ? end - 1 : end) + "...";
    }

    public void write(ByteSink out) {
        out.writeLong(timeMillis).writeString(node).writeString(credential).writeString(address);
        out.writeString(action).writeString(target).writeString(refusal).writeVarLong(count);
    }

    public static AuditNote read(ByteSource in) {
        return new AuditNote(
                in.readLong(),
                in.readString(),
                in.readString(),
                in.readString(),
                in.readString(),
                in.readString(),
                in.readString(),
                in.readVarLong());
    }
}
