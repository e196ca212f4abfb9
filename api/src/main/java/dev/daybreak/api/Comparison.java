package dev.daybreak.api;

/**
 * How an earlier job differs from the one that a submission would start now. If it differs in no
 * way, it can stand in for that one.
 *
 * @param requestChanged the SQL, tables, parameters or output are others
 * @param inputChanged the tables now have other files or columns than those that the job pinned
 * @param outputChanged the job has published, and not all of that is still there
 */
public record Comparison(boolean requestChanged, boolean inputChanged, boolean outputChanged) {}
