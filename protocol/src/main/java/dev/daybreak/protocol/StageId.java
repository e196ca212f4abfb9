package dev.daybreak.protocol;

/**
 * A stage of a job.
 *
 * @param digest of the logged decisions that say what its splits mean, so that a run made under
 *     other decisions is never taken for one of this stage's
 */
public record StageId(String job, int stage, String digest) {
  @Override
  public String toString() {
    return job + "/" + stage;
  }
}
