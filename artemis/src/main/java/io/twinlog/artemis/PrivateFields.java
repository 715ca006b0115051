package io.twinlog.artemis;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/** Finds the fields of Artemis that it offers no other way to. */
final class PrivateFields {
    private PrivateFields() {}

    static VarHandle find(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException e) {
            throw unfit(e);
        }
    }

    /** A handle cannot set a final field. */
    static Field toReplace(Class<?> owner, String name) {
        try {
            Field field = owner.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (ReflectiveOperationException e) {
            throw unfit(e);
        }
    }

    static void replace(Field field, Object holder, @Nullable Object value) {
        try {
            field.set(holder, value);
        } catch (ReflectiveOperationException e) {
            throw unfit(e);
        }
    }

    static IllegalStateException unfit(Exception cause) {
        return new IllegalStateException("the Twinlog plugin does not work with this version of Artemis", cause);
    }
}
