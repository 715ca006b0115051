package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ChangePage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.List;

/** Writes and reads a {@link ChangePage}. Each definition of a table is sent once. */
public final class ChangePageCodec {
    private ChangePageCodec() {}

    public static byte[] encode(ChangePage page) {
        List<Table> tables =
                page.runs().stream().map(ChangePage.Run::table).distinct().toList();
        ByteSink out = new ByteSink().writeList(tables, Table::write).writeBoolean(page.isGap());
        page.through().write(out);
        return out.writeVarLong(page.epoch())
                .writeList(
                        page.runs(),
                        (run, to) -> to.writeVarLong(tables.indexOf(run.table()))
                                .writeBytes(ReplyCodec.encodeChanges(run.changes())))
                .toByteArray();
    }

    public static ChangePage decode(byte[] encoded) {
        ByteSource in = new ByteSource(encoded);
        List<Table> tables = in.readList(Table::read);
        return new ChangePage(
                in.readBoolean(),
                Version.read(in),
                in.readVarLong(),
                in.readList(from ->
                        new ChangePage.Run(tables.get(from.readVarInt()), ReplyCodec.decodeChanges(from.readBytes()))));
    }
}
