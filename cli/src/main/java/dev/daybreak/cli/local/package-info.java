/** Starts and stops a cluster on this machine, one process a node. */
@NullMarked
package dev.daybreak.cli.local;

import org.jspecify.annotations.NullMarked;
