package io.twinlog.transactions.site;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/** A node that is recorded as one that may take tokens. */
public record Holder(String name, String address) {
    public void write(ByteSink out) {
        out.writeString(name).writeString(address);
    }

    public static Holder read(ByteSource in) {
        return new Holder(in.readString(), in.readString());
    }

    @Override
    public String toString() {
        return name + "=" + address;
    }
}
