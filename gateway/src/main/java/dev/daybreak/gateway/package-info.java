/**
 * Serves HiveServer2's Thrift protocol. It keeps each connection's session, and sends its
 * statements to the leader with the client's own token, so it has no rights of its own.
 */
@NullMarked
package dev.daybreak.gateway;

import org.jspecify.annotations.NullMarked;
