package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.config.WildcardConfiguration;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.junit.jupiter.api.Test;

class SubscriptionNameTest {
    private final Random random = new Random(1);

    @Test
    void itReadsEveryNameThatArtemisMakes() {
        WildcardConfiguration syntax = new WildcardConfiguration();
        for (int i = 0; i < 10_000; i++) {
            String client = text();
            String filter = text();
            SimpleString address = SimpleString.of(MQTTUtil.getCoreAddressFromMqttTopic(filter, syntax));

            assertThat(SubscriptionName.of(SimpleString.of(MQTTUtil.getCoreQueueFromMqttTopic(filter, client, syntax))))
                    .contains(new SubscriptionName(client, address));
        }
    }

    private String text() {
        String letters = "aé./\\#+$";
        return random.ints(1 + random.nextInt(6), 0, letters.length())
                .mapToObj(place -> letters.substring(place, place + 1))
                .collect(Collectors.joining());
    }
}
