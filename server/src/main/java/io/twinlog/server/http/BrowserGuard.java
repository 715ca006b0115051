package io.twinlog.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.net.InetSocketAddress;

/**
 * Keeps other sites' pages away from a node that the operator's browser can reach. It goes by the headers that only
 * browsers set and pages cannot, so other clients need send nothing special.
 */
final class BrowserGuard {
    private final InetSocketAddress address;
    private final boolean checksHost;

    BrowserGuard(InetSocketAddress address, boolean needsCredentials) {
        this.address = address;
        this.checksHost = address.getAddress().isLoopbackAddress() && !needsCredentials;
    }

    void check(HttpRequest request) {
        String host = request.headers().get(HttpHeaderNames.HOST);
        // A site that points its own name at 127.0.0.1 is of the same origin as the node; only that name shows it.
        if (checksHost && host != null && !isOwnName(host)) {
            throw ErrorCode.FORBIDDEN.failure("the Host header " + Failure.quote(host)
                    + " is not a name of this loopback node; use localhost or an IP address");
        }
        String origin = request.headers().get(HttpHeaderNames.ORIGIN);
        boolean otherOrigin = origin != null && !origin.equals("http://" + host) && !origin.equals("https://" + host);
        String site = request.headers().get("sec-fetch-site", "none");
        boolean otherSite = !site.equals("none") && !site.equals("same-origin");
        // Any page may link to the status page, which holds no data and cannot be framed.
        if (otherOrigin || (otherSite && !request.uri().equals("/"))) {
            throw ErrorCode.FORBIDDEN.failure("requests from the pages of other sites are refused");
        }
    }

    private boolean isOwnName(String host) {
        int colon = host.lastIndexOf(':');
        String name = colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
        return NetUtil.isValidIpV4Address(name)
                || NetUtil.isValidIpV6Address(name)
                || name.equalsIgnoreCase("localhost")
                || name.equalsIgnoreCase(address.getHostString());
    }
}
