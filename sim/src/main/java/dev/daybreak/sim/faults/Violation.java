package dev.daybreak.sim.faults;

/** A broken promise or invariant. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  Violation(String message) {
    super(message);
  }
}
