/** Translates a client's plans into the syntax tree, inside the leader's binder. */
@NullMarked
package dev.daybreak.connect.plan;

import org.jspecify.annotations.NullMarked;
