package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import javax.security.auth.Subject;
import javax.security.auth.login.LoginException;
import org.apache.activemq.artemis.spi.core.security.jaas.JaasCallbackHandler;
import org.junit.jupiter.api.Test;

class TwinlogLoginModuleTest {
    /** A long password in a small heap makes a collection likely just as the JDK copies it. It showed only in the code of C1. */
    @Test
    void aCollectionDoesNotBlankThePassword() throws Exception {
        Process logins = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-XX:+UseSerialGC",
                        "-Xmx64m",
                        "-Xmn15m",
                        "-XX:SurvivorRatio=1",
                        "-XX:TieredStopAtLevel=1",
                        "-Xcomp",
                        "-XX:CompileCommand=compileonly,*LoginModule::*",
                        "-XX:CompileCommand=compileonly,*PasswordCallback::*",
                        "-XX:CompileCommand=compileonly,java.lang.String*::*",
                        "-XX:CompileCommand=compileonly,java.util.Arrays::*",
                        "-cp",
                        System.getProperty("java.class.path"),
                        TwinlogLoginModuleTest.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(logins.getInputStream().readAllBytes(), UTF_8)).contains("changed: 0.");
    }

    public static void main(String[] arguments) {
        int changed = 0;
        for (int i = 0; i < 400; i++) {
            String password = "k".repeat(400_000 + 1_001 * i);
            Subject subject = new Subject();
            TwinlogLoginModule module = new TwinlogLoginModule();
            module.initialize(subject, new JaasCallbackHandler("ada", password, null), Map.of(), Map.of());
            try {
                module.login();
            } catch (LoginException noPluginRuns) {
                module.commit();
            }
            changed += Credentials.in(subject).get(0).password().equals(password) ? 0 : 1;
        }
        System.out.println("Passwords that were changed: " + changed + ".");
    }
}
