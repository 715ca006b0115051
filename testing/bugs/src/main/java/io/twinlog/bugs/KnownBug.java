package io.twinlog.bugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/** Marks a test that asserts the right behavior, and must fail for its bug's own reason until that is fixed. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The name of the bug's file in journal/bugs, without its ending. */
    String journal();

    /** Words in the failure, or in one of its causes, which tell this bug from a broken test. */
    String failsWith();
}
