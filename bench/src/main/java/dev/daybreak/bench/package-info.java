/** The demo, and the commands that prepare and check benchmarks. */
@NullMarked
package dev.daybreak.bench;

import org.jspecify.annotations.NullMarked;
