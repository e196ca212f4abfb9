package dev.daybreak.storage.store;

import org.jspecify.annotations.Nullable;

/**
 * One version of an object.
 *
 * @param owner who created the upload that made it; null in listings and for other writers' objects
 */
public record ObjectInfo(String url, long size, String etag, @Nullable String owner) {}
