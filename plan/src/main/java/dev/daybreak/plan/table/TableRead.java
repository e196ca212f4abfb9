package dev.daybreak.plan.table;

import org.jspecify.annotations.Nullable;

/**
 * Which snapshot of an Iceberg table was current when its files were pinned.
 *
 * @param url by which it was read, since a copy of a table has the same uuid
 * @param snapshot null if it had none
 */
public record TableRead(String url, String uuid, @Nullable Long snapshot) {}
