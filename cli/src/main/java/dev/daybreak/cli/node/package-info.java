/** A pool's configuration, and the JVM that each node runs in. */
@NullMarked
package dev.daybreak.cli.node;

import org.jspecify.annotations.NullMarked;
