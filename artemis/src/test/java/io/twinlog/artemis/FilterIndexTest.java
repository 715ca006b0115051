package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import java.util.List;
import java.util.Random;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.SubscriptionItem;
import org.junit.jupiter.api.Test;

class FilterIndexTest {
    private final MQTTSessionState session = new MQTTSessionState("gateway");
    private int namesMade;

    /** Two filters share each queue. */
    private SimpleString queueOf(String filter) {
        namesMade++;
        return SimpleString.of("queue-" + Integer.parseInt(filter) / 2);
    }

    private List<String> filtersOn(int queue) {
        return FilterIndex.filtersOn(SimpleString.of("queue-" + queue), session, this::queueOf);
    }

    private void subscribe(int filter) throws Exception {
        session.addSubscription(
                SubscriptionItem.of(new MqttTopicSubscription("" + filter, MqttQoS.AT_LEAST_ONCE), null));
    }

    @Test
    void itFindsWhatASearchWould() throws Exception {
        Random random = new Random(1);
        for (int change = 1; change < 5000; change++) {
            if (change % 1000 == 0) {
                session.clear();
            } else if (random.nextInt(3) == 0) {
                session.removeSubscription("" + random.nextInt(100));
            } else {
                subscribe(random.nextInt(100));
            }
            int queue = random.nextInt(50);

            assertThat(filtersOn(queue))
                    .containsExactlyInAnyOrderElementsOf(SubscriptionQueues.filtersOf(session)
                            .filter(filter -> Integer.parseInt(filter) / 2 == queue)
                            .toList());
        }
    }

    @Test
    void itsWorkGrowsNoFasterThanTheSession() throws Exception {
        int filters = 5000;
        for (int filter = 0; filter < filters; filter++) {
            subscribe(filter);
            assertThat(filtersOn(filter / 2)).contains("" + filter);
        }

        assertThat(namesMade).isLessThan(2 * filters);
    }
}
