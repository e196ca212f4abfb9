/**
 * Binds a script's statements, one at a time, to what each must do. Binding changes nothing: the
 * coordinator or the reference run carries out the {@link dev.daybreak.script.Bound} statement.
 */
@NullMarked
package dev.daybreak.script;

import org.jspecify.annotations.NullMarked;
