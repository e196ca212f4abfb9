package dev.daybreak.api;

/** All that is known of a job, running or finished. */
public record JobDetail(JobStatus status, Submission submission, JobProfile profile) {}
