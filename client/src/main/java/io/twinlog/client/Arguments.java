package io.twinlog.client;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.wire.Texts;
import java.util.List;

/** The values of a program's arguments, in order. Each is encoded as it is added. */
public final class Arguments {
    private final ByteSink encoded;

    public Arguments() {
        this(256);
    }

    private Arguments(int capacity) {
        encoded = new ByteSink(capacity);
    }

    public static Arguments none() {
        return new Arguments();
    }

    public static Arguments of(String... values) {
        Arguments arguments = new Arguments();
        for (String value : values) {
            arguments.add(value);
        }
        return arguments;
    }

    public static Arguments of(List<Value> values) {
        Arguments arguments = new Arguments();
        values.forEach(arguments::add);
        return arguments;
    }

    public Arguments add(Value value) {
        if (value instanceof Value.Text text) {
            try {
                Texts.requireWellFormed(text.value());
            } catch (Failure failure) {
                throw TwinlogException.of(failure.code(), failure.getMessage());
            }
        }
        Values.write(value, encoded);
        return this;
    }

    public Arguments add(String value) {
        return Values.writeIfAscii(value, encoded) ? this : add(Value.of(value));
    }

    public Arguments add(byte[] value) {
        encoded.writeByte(Values.BYTES).writeBytes(value);
        return this;
    }

    public Arguments add(long value) {
        encoded.writeByte(Values.INT64).writeLong(value);
        return this;
    }

    public Arguments add(double value) {
        return add(Value.of(value));
    }

    public Arguments add(boolean value) {
        return add(Value.of(value));
    }

    /** Adds a lease, for a step that takes its lease from an argument. */
    public Arguments add(Lease lease) {
        return add(lease.value);
    }

    /** Adds all of these, in their order. */
    public Arguments addAll(Arguments others) {
        encoded.writeRaw(others.encoded.array(), 0, others.encoded.size());
        return this;
    }

    /** Adds the values that {@link #encode} gave. */
    public Arguments addEncoded(byte[] values) {
        encoded.writeRaw(values);
        return this;
    }

    /** A copy with no spare room, for keeping. */
    public Arguments copy() {
        return new Arguments(encoded.size()).addAll(this);
    }

    /** Empties this for another call. A call copies its arguments before it returns. */
    public Arguments clear() {
        encoded.truncate(0);
        return this;
    }

    int encodedBytes() {
        return encoded.size();
    }

    int count() {
        int count = 0;
        for (int at = 0; at < encoded.size(); at = Values.end(encoded.array(), at)) {
            count++;
        }
        return count;
    }

    /** The values as one array, which is the smallest way to keep them. */
    public byte[] encode() {
        return encoded.toByteArray();
    }
}
