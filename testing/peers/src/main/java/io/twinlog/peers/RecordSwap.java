package io.twinlog.peers;

import com.hazelcast.map.EntryProcessor;
import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.IdentifiedDataSerializable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Gives each of one Hazelcast partition's client IDs its new record, and returns the old one. */
final class RecordSwap implements EntryProcessor<String, byte[], byte[]>, IdentifiedDataSerializable {
    static final int FACTORY = 1;

    private static final long serialVersionUID = 1;

    final HashMap<String, byte[]> records = new HashMap<>();

    @Override
    public byte[] process(Map.Entry<String, byte[]> entry) {
        byte[] old = entry.getValue();
        entry.setValue(records.get(entry.getKey()));
        return old;
    }

    @Override
    public int getFactoryId() {
        return FACTORY;
    }

    @Override
    public int getClassId() {
        return 1;
    }

    @Override
    public void writeData(ObjectDataOutput out) throws IOException {
        out.writeInt(records.size());
        for (Map.Entry<String, byte[]> record : records.entrySet()) {
            out.writeString(record.getKey());
            out.writeByteArray(record.getValue());
        }
    }

    @Override
    public void readData(ObjectDataInput in) throws IOException {
        for (int left = in.readInt(); left > 0; left--) {
            records.put(in.readString(), in.readByteArray());
        }
    }
}
