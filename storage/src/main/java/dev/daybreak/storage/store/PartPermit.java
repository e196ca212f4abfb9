package dev.daybreak.storage.store;

/** Says, at any moment and on any thread, whether a part may reach the store. */
public interface PartPermit {
  /** For a caller that ends the upload itself. */
  PartPermit ALWAYS = () -> State.GRANTED;

  /** What the sender knows of the upload's future. */
  enum State {
    /** Nobody will end the upload without warning. */
    GRANTED,
    /** Someone might, so the part waits. */
    SUSPENDED,
    /** The part is no longer wanted. */
    REVOKED
  }

  State state();
}
