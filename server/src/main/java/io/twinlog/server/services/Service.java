package io.twinlog.server.services;

import java.util.List;

/** A node finds these with {@link java.util.ServiceLoader}. */
public interface Service {
    List<Operation<?>> operations();
}
