/** Hash joins of every kind, in bounded memory, and the filters that spare them work. */
@NullMarked
package dev.daybreak.engine.join;

import org.jspecify.annotations.NullMarked;
