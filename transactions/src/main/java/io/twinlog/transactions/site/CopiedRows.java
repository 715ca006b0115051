package io.twinlog.transactions.site;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@link SiteRequest.ReadRows}.
 *
 * @param next the cursor of the next page, or null after the last
 */
public record CopiedRows(List<TableRows> tables, byte @Nullable [] next) {
    public void write(ByteSink out) {
        out.writeList(tables, TableRows::write).writeOptionalBytes(next);
    }

    public static CopiedRows decode(byte[] encoded) {
        ByteSource in = new ByteSource(encoded);
        return new CopiedRows(in.readList(TableRows::read), in.readOptionalBytes());
    }
}
