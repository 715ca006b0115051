package io.twinlog.agent;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.twinlog.agent.RabbitMqManagement.Connected;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Says who may be connected to RabbitMQ. From release 4.3 its own list is as old as its statistics, so this adds the recent arrivals. */
final class RabbitMqVisitors {
    /** Twice the usual period of those statistics. */
    static final Duration USUAL_LAG = Duration.ofSeconds(10);

    /** Operators of large brokers set that period to a minute or so. */
    static final Duration LONGEST_LAG = Duration.ofMinutes(3);

    private final RabbitMqManagement management;
    private final Set<Connected> recent = Collections.newSetFromMap(Caffeine.newBuilder()
            .expireAfterWrite(LONGEST_LAG)
            .<Connected, Boolean>build()
            .asMap());

    RabbitMqVisitors(RabbitMqManagement management) {
        this.management = management;
    }

    /** Call it before the visitor is judged. */
    void note(Connected visitor) {
        recent.add(visitor);
    }

    boolean isRecent(Connected visitor) {
        return recent.contains(visitor);
    }

    /** Some may have left. It blocks. */
    Set<Connected> all() {
        Set<Connected> all = new HashSet<>(management.connected());
        all.addAll(recent);
        return all;
    }
}
