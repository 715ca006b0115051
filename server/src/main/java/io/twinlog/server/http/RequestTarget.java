package io.twinlog.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.net.URLDecoder;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request line may hold a whole URL, as some proxies send it. Its host then overrides the header (RFC 9112, 3.2.2). */
final class RequestTarget {
    private static final Pattern ABSOLUTE = Pattern.compile("(?i)https?://([^/?#]+)/?(.*)");
    private static final Pattern BEYOND_ASCII = Pattern.compile("[\\x80-\\xFF]");

    private RequestTarget() {}

    /** Leaves the request as if it had been sent with a path and a {@code Host} header. */
    static void makeRelative(HttpRequest request) {
        Matcher url = request.uri().startsWith("/") ? null : ABSOLUTE.matcher(request.uri());
        if (url != null && url.matches()) {
            request.headers().set(HttpHeaderNames.HOST, url.group(1));
            request.setUri("/" + url.group(2));
        }
    }

    /**
     * Escapes the bytes beyond ASCII, which the request line gives as a character each. Throws a {@link Failure} unless they, and those
     * that were escaped already, are UTF-8. Any other reading would turn one name into another.
     */
    static String escaped(String uri) {
        if (uri.chars().allMatch(each -> each < 0x80 && each != '%')) {
            return uri;
        }
        try {
            UTF_8.newDecoder().decode(ISO_8859_1.encode(URLDecoder.decode(uri, ISO_8859_1)));
        } catch (IllegalArgumentException malformed) {
            throw ErrorCode.BAD_REQUEST.failure("the URL " + Failure.quote(uri) + " has a bad % escape");
        } catch (CharacterCodingException malformed) {
            throw ErrorCode.BAD_REQUEST.failure("the URL " + Failure.quote(uri) + " is not valid UTF-8");
        }
        return BEYOND_ASCII
                .matcher(uri)
                .replaceAll(found -> "%" + Integer.toHexString(found.group().charAt(0)));
    }
}
