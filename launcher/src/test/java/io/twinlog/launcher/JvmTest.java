package io.twinlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JvmTest {
    private static final String INLINE = "-XX:CompileCommand=inline,*.";
    private static final List<String> PACKAGES =
            List.of("protocol", "storage.memory", "transactions.execute", "transactions.state");

    /** The JVM says nothing of a name that matches no method, so a rename would only make nodes slower. */
    @Test
    void eachMethodThatIsToBeInlinedExists() {
        List<String[]> named = Jvm.serverFlags(false).stream()
                .filter(flag -> flag.startsWith(INLINE))
                .map(flag -> flag.substring(INLINE.length()).split("::", 2))
                .toList();

        assertThat(named)
                .isNotEmpty()
                .allSatisfy(name -> assertThat(methodsOf(name[0]))
                        .as(String.join("::", name))
                        .anyMatch(method -> method.matches(name[1].replace("*", ".*"))));
    }

    private static Stream<String> methodsOf(String className) {
        return PACKAGES.stream()
                .map(each -> Class.forName(Jvm.class.getModule(), "io.twinlog." + each + "." + className))
                .filter(Objects::nonNull)
                .flatMap(found -> Stream.of(found.getDeclaredMethods()))
                .map(Method::getName);
    }
}
