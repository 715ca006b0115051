package io.twinlog.server.storage;

import io.twinlog.core.port.Store.Fault;
import java.io.IOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A store's files are damaged. Any other {@link IOException} leaves what was synced intact. */
final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    DamageException(String detail) {
        super(detail);
    }

    static Fault faultOf(IOException failure) {
        return failure instanceof DamageException ? Fault.CORRUPT : Fault.WRITE_FAILED;
    }

    /** A failed checksum or a missing file is damage. A full disk or a lack of rights is not. */
    static IOException from(RocksDBException failure) {
        String detail = String.valueOf(failure.getMessage());
        Status status = failure.getStatus();
        boolean damaged = (status != null && status.getCode() == Status.Code.Corruption)
                || detail.contains("No such file")
                || detail.contains("does not exist");
        return damaged ? new DamageException(detail) : new IOException(detail, failure);
    }
}
