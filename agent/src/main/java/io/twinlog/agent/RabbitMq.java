package io.twinlog.agent;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Set;

/**
 * How the RabbitMQ of an agent is set up.
 *
 * @param management where its management interface speaks plain HTTP
 * @param vhosts those that every user may use. Each may also use the one that has its tenant's name
 * @param exchange the one whose routing keys are topics
 */
public record RabbitMq(InetSocketAddress management, Set<String> vhosts, String exchange) {
    URI api() {
        try {
            return new URI("http", null, management.getHostString(), management.getPort(), "/api/", null, null);
        } catch (URISyntaxException bad) {
            throw new IllegalArgumentException(bad.getMessage(), bad);
        }
    }
}
