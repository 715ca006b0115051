package io.twinlog.agent;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of the queues that RabbitMQ makes for an MQTT client. */
final class MqttQueues {
    private static final String SUBSCRIPTIONS = "mqtt-subscription-";
    private static final String WILLS = "mqtt-will-";
    private static final Pattern OF_A_SUBSCRIBER = Pattern.compile(SUBSCRIPTIONS + "(.*)qos[01]", Pattern.DOTALL);

    private MqttQueues() {}

    static List<String> ofSubscriptions(String client) {
        return List.of(SUBSCRIPTIONS + client + "qos1", SUBSCRIPTIONS + client + "qos0");
    }

    static boolean isOf(String client, String queue) {
        return ofSubscriptions(client).contains(queue) || queue.equals(WILLS + client);
    }

    /** Its client ID. */
    static Optional<String> subscriberOf(String queue) {
        return Optional.of(OF_A_SUBSCRIBER.matcher(queue))
                .filter(Matcher::matches)
                .map(name -> name.group(1));
    }
}
