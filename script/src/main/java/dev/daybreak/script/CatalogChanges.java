package dev.daybreak.script;

/** Carries out changes of the catalog. */
public final class CatalogChanges {
  private CatalogChanges() {}

  /**
   * Returns once the change has been made. It may be called again for the same job, also by two
   * leaders at once, and long after it has succeeded: the change is made once.
   *
   * <p>A {@link JobException} that is the user's fault means that the change was not made and never
   * will be, unless it is {@code OUTCOME_UNKNOWN}. After any other exception it is called again.
   *
   * @param job the statement's id, which no other statement has
   * @param again whether an earlier call for this job may have reached the catalog
   */
  public static void apply(CatalogIntent intent, String job, boolean again, Resources resources) {
    switch (intent) {
      case CatalogIntent.Nothing() -> {}
    }
  }
}
