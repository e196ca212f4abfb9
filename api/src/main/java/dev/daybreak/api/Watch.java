package dev.daybreak.api;

import java.util.List;

/** Asks for these jobs' statuses, as soon as one of them has ended or the wait is over. */
public record Watch(List<String> ids, long waitMs) {}
