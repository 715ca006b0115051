package io.twinlog.bugs;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Turns the failure that a {@link KnownBug} names into a skip, and a pass into a failure. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        expect(method.getExecutable().getAnnotation(KnownBug.class), test);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        interceptTestMethod(test, method, context);
    }

    static void expect(KnownBug bug, Invocation<Void> test) throws Throwable {
        try {
            test.proceed();
        } catch (Throwable failure) {
            boolean named = Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                    .anyMatch(cause -> cause.toString().contains(bug.failsWith()));
            throw named ? new TestAbortedException("known bug " + bug.journal(), failure) : failure;
        }
        throw new AssertionError("the bug " + bug.journal() + " is gone. Remove @KnownBug and its known issue");
    }
}
