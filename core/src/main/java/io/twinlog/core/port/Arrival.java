package io.twinlog.core.port;

import io.twinlog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A request, with whatever work on it was done before it reached the loop. */
public interface Arrival {
    Request request();

    static List<Arrival> plain(List<Request> requests) {
        return requests.stream().<Arrival>map(Plain::new).collect(Collectors.toCollection(ArrayList::new));
    }

    /** One on which none was done. */
    record Plain(Request request) implements Arrival {}
}
