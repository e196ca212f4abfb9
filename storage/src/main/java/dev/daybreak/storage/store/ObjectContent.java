package dev.daybreak.storage.store;

/** The bytes of one version of an object. */
@SuppressWarnings("ArrayRecordComponent") // A carrier that is never compared.
public record ObjectContent(byte[] bytes, String etag) {}
