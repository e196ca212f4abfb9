package dev.daybreak.gateway;

/** What a request shows of the last reply that its client has read. */
enum Heard {
  /** It came on a socket, which would have broken if a reply had been lost. */
  EVERYTHING,
  /** It has the cookie of a reply that left a statement running. */
  RUNNING,
  /**
   * It has another cookie, or none. That proves nothing: a reply may be cut off after its headers,
   * and a proxy's error page may stand for the last poll or for the next statement.
   */
  UNKNOWN
}
