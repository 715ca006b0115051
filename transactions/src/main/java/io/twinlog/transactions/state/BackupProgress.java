package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;

/**
 * What backups have reported to the cluster. Each part is zero until one has.
 *
 * @param followed a continuous backup needs no commit up to this version
 * @param fullMillis when the last full backup began
 * @param continuousMillis the time that a continuous backup has reached
 */
public record BackupProgress(Version followed, long fullMillis, long continuousMillis) {
    public static final BackupProgress NONE = new BackupProgress(Version.ZERO, 0, 0);

    public BackupProgress updatedBy(BackupProgress news) {
        return new BackupProgress(
                news.followed.equals(Version.ZERO) ? followed : news.followed,
                news.fullMillis == 0 ? fullMillis : news.fullMillis,
                news.continuousMillis == 0 ? continuousMillis : news.continuousMillis);
    }

    ByteSink write(ByteSink out) {
        followed.write(out);
        return out.writeVarLong(fullMillis).writeVarLong(continuousMillis);
    }

    static BackupProgress read(ByteSource in) {
        return new BackupProgress(Version.read(in), in.readVarLong(), in.readVarLong());
    }
}
