package io.twinlog.protocol;

/** A named, typed column. Columns outside the key may be null. */
public record Column(String name, ColumnType type) {}
