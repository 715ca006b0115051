package io.twinlog.artemis;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Finds the fields of Artemis that it offers no other way to. */
final class PrivateFields {
    private PrivateFields() {}

    static VarHandle find(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("the Twinlog plugin does not work with this version of Artemis", e);
        }
    }
}
