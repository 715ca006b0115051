package io.twinlog.artemis;

import static javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag.REQUIRED;
import static javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag.REQUISITE;
import static javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag.SUFFICIENT;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.spi.core.security.ActiveMQSecurityManager;
import org.apache.activemq.artemis.spi.core.security.jaas.GuestLoginModule;

/** Refuses a {@code login.config} in which other modules would overrule the {@link TwinlogLoginModule}. */
final class LoginModuleOrder {
    private LoginModuleOrder() {}

    /** Checks the broker's own domain and those of its acceptors. */
    static void check(ActiveMQServer server) {
        if (!server.getConfiguration().isSecurityEnabled()) {
            return;
        }
        Stream<Object> ofAcceptors = server.getConfiguration().getAcceptorConfigurations().stream()
                .map(acceptor -> acceptor.getCombinedParams().get("securityDomain"));
        Stream.concat(
                        Stream.ofNullable(server.getSecurityManager()).map(ActiveMQSecurityManager::getDomain),
                        ofAcceptors)
                .filter(Objects::nonNull)
                .map(String::valueOf)
                .forEach(domain -> check(domain, modulesOf(domain)));
    }

    static List<AppConfigurationEntry> modulesOf(String domain) {
        try {
            AppConfigurationEntry[] modules = Configuration.getConfiguration().getAppConfigurationEntry(domain);
            return modules == null ? List.of() : List.of(modules);
        } catch (SecurityException noLoginConfig) {
            return List.of();
        }
    }

    static void check(String domain, List<AppConfigurationEntry> modules) {
        int place = modules.stream()
                .map(AppConfigurationEntry::getLoginModuleName)
                .toList()
                .indexOf(TwinlogLoginModule.class.getName());
        if (place < 0) {
            return;
        }
        AppConfigurationEntry own = modules.get(place);
        int asked = own.getControlFlag().equals(SUFFICIENT) ? place : modules.size();
        for (int i = 0; i < asked; i++) {
            AppConfigurationEntry other = modules.get(i);
            if (acceptsAnybody(other)) {
                throw refusal(domain, other, "would give every user of Twinlog the guest's roles");
            } else if (mustPass(other) && (i < place || !mustPass(own))) {
                throw refusal(domain, other, "must pass, so it would refuse the users that only Twinlog knows");
            }
        }
    }

    private static boolean acceptsAnybody(AppConfigurationEntry module) {
        return module.getLoginModuleName().equals(GuestLoginModule.class.getName())
                && !Boolean.parseBoolean(String.valueOf(module.getOptions().get("credentialsInvalidate")));
    }

    private static boolean mustPass(AppConfigurationEntry module) {
        return List.of(REQUIRED, REQUISITE).contains(module.getControlFlag());
    }

    private static IllegalStateException refusal(String domain, AppConfigurationEntry other, String harm) {
        return new IllegalStateException(
                "in the domain " + domain + " of login.config, " + other.getLoginModuleName() + " " + harm
                        + ". Put TwinlogLoginModule first, as sufficient, or as required if a client must pass the other modules too");
    }
}
