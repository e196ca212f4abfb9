/** Tells the shared local folders from the bare mount points that a node may see in their place. */
@NullMarked
package dev.daybreak.coordinator.disks;

import org.jspecify.annotations.NullMarked;
