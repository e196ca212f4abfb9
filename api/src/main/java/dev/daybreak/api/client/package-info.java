/** The Java client of the HTTP API, which rides through changes of leader. */
@NullMarked
package dev.daybreak.api.client;

import org.jspecify.annotations.NullMarked;
