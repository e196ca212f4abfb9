/** The HTTP API, its metrics and the web pages. */
@NullMarked
package dev.daybreak.coordinator.http;

import org.jspecify.annotations.NullMarked;
