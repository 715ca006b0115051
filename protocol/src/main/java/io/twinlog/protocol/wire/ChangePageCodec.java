package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ChangePage;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.List;

/** Writes and reads a {@link ChangePage}. Each definition of a table is sent once. */
public final class ChangePageCodec {
    private ChangePageCodec() {}

    public static byte[] encode(ChangePage page) {
        List<Table> tables =
                page.runs().stream().map(ChangePage.Run::table).distinct().toList();
        long bytes = page.heapBytes();
        ByteSink out = new ByteSink(Math.toIntExact(bytes + bytes / 8))
                .writeList(tables, Table::write)
                .writeBoolean(page.isGap());
        page.through().write(out);
        return page.seen()
                .write(out.writeVarLong(page.epoch()).writeVarLong(page.sureThrough()))
                .writeList(
                        page.runs(),
                        (run, to) ->
                                ReplyCodec.writeChanges(run.changes(), to.writeVarLong(tables.indexOf(run.table()))))
                .toByteArray();
    }

    public static ChangePage decode(byte[] encoded) {
        ByteSource in = new ByteSource(encoded);
        List<Table> tables = in.readList(Table::read);
        return new ChangePage(
                in.readBoolean(),
                Version.read(in),
                in.readVarLong(),
                in.readVarLong(),
                HistoryPosition.read(in),
                in.readList(from -> new ChangePage.Run(tables.get(from.readVarInt()), ReplyCodec.readChanges(from))));
    }
}
