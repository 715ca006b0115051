package io.twinlog.client;

import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.Map;

/** Tells from the steps alone whether a write can change what a read returns. In doubt, it can. */
final class Overlap {
    private Overlap() {}

    static boolean mayChange(List<Step> writes, List<Step> reads) {
        for (Step write : writes) {
            for (Step read : reads) {
                if (write instanceof Step.OnTable changed
                        && read instanceof Step.OnTable seen
                        && changed.writes()
                        && changed.table().equals(seen.table())
                        && !areApart(fixedColumns(seen), fixedColumns(changed))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** For a read these are all columns of the key, which no write can change. */
    private static Map<String, Expression> fixedColumns(Step.OnTable step) {
        if (step instanceof Step.Row row) {
            return row.values();
        } else if (step instanceof Step.DeletePrefix delete) {
            return delete.prefix();
        }
        return step instanceof Step.Scan scan && scan.index() == null ? scan.prefix() : Map.of();
    }

    private static boolean areApart(Map<String, Expression> read, Map<String, Expression> written) {
        return read.entrySet().stream()
                .anyMatch(column -> column.getValue() instanceof Expression.Literal one
                        && written.get(column.getKey()) instanceof Expression.Literal other
                        && differ(one.value(), other.value()));
    }

    /** Integers that differ can still be one key, in a column of doubles. */
    private static boolean differ(Value one, Value other) {
        if (one instanceof Value.Int64 first && other instanceof Value.Int64 second) {
            return (double) first.value() != (double) second.value();
        }
        return (one instanceof Value.Text || one instanceof Value.Bytes) && !one.equals(other);
    }
}
