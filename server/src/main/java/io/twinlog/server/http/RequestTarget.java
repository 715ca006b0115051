package io.twinlog.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request line may hold a whole URL, as some proxies send it. Its host then overrides the header (RFC 9112, 3.2.2). */
final class RequestTarget {
    private static final Pattern ABSOLUTE = Pattern.compile("(?i)https?://([^/?#]+)/?(.*)");

    private RequestTarget() {}

    /** Leaves the request as if it had been sent with a path and a {@code Host} header. */
    static void makeRelative(HttpRequest request) {
        Matcher url = request.uri().startsWith("/") ? null : ABSOLUTE.matcher(request.uri());
        if (url != null && url.matches()) {
            request.headers().set(HttpHeaderNames.HOST, url.group(1));
            request.setUri("/" + url.group(2));
        }
    }
}
