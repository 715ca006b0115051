package io.twinlog.checker.history;

/** A record that can be printed as a line of a witness. */
public interface Evidence {}
