import org.apache.activemq.artemis.core.server.embedded.EmbeddedActiveMQ;
import org.apache.activemq.artemis.spi.core.security.ActiveMQJAASSecurityManager;

/** Stands in for {@code artemis run}. All that concerns Twinlog is in broker.xml and login.config. */
final class Start {
    public static void main(String[] none) throws Exception {
        new EmbeddedActiveMQ()
                .setSecurityManager(new ActiveMQJAASSecurityManager("activemq"))
                .start();
        System.out.println("Artemis is listening on port " + System.getProperty("port"));
        Thread.currentThread().join();
    }
}
