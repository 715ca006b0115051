package io.twinlog.server.storage;

import io.twinlog.ports.Store.Fault;
import java.io.IOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** A store's files are damaged. Any other {@link IOException} leaves what was synced intact, as far as is known. */
final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    DamageException(String detail) {
        super(detail);
    }

    static Fault faultOf(IOException failure) {
        return switch (failure) {
            case DamageException _ -> Fault.CORRUPT;
            case BadCopyException _ -> Fault.BAD_COPY;
            default -> Fault.WRITE_FAILED;
        };
    }

    /**
     * A failed checksum or a missing file is damage, and a full disk is not. Anything else leaves the files suspect. Only
     * the status decides, because the message is in the system's language.
     */
    static IOException from(RocksDBException failure) {
        String detail = String.valueOf(failure.getMessage());
        Status status = failure.getStatus();
        if (status != null && (status.getCode() == Status.Code.Corruption || isMissingFile(status))) {
            return new DamageException(detail);
        }
        return status != null && status.getSubCode() == Status.SubCode.NoSpace
                ? new IOException(detail, failure)
                : new SuspectFilesException(failure);
    }

    /** RocksJava has no name for "path not found". It is the only such I/O error that a local file system gives. */
    private static boolean isMissingFile(Status status) {
        return status.getCode() == Status.Code.IOError && status.getSubCode() == Status.SubCode.Undefined;
    }
}
