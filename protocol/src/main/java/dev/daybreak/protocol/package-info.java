/** Identifiers, and the messages between the leader and its workers. */
@NullMarked
package dev.daybreak.protocol;

import org.jspecify.annotations.NullMarked;
