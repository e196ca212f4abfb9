/** Serves Spark Connect, as one more client of the HTTP API. */
@NullMarked
package dev.daybreak.connect;

import org.jspecify.annotations.NullMarked;
