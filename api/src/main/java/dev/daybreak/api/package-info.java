/** The HTTP API's routes and records, and its Java client. */
@NullMarked
package dev.daybreak.api;

import org.jspecify.annotations.NullMarked;
