package io.twinlog.artemis;

import java.util.Map;
import java.util.function.Predicate;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.filter.Filter;
import org.apache.activemq.artemis.selector.filter.Filterable;

/** Chooses the messages to move by a test that no selector can state. */
record MessageFilter(Predicate<Message> test) implements Filter {
    @Override
    public boolean match(Message message) {
        return test.test(message);
    }

    @Override
    public boolean match(Map<String, String> properties) {
        return false;
    }

    @Override
    public boolean match(Filterable other) {
        return false;
    }

    @Override
    public SimpleString getFilterString() {
        return SimpleString.of(toString());
    }
}
