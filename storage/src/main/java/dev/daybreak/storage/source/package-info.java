/** What the readers of all file formats have in common. */
@NullMarked
package dev.daybreak.storage.source;

import org.jspecify.annotations.NullMarked;
