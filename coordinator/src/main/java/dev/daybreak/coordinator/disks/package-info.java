/** Tells a shared disk from a bare mount point or another disk, by the operator's marker files. */
@NullMarked
package dev.daybreak.coordinator.disks;

import org.jspecify.annotations.NullMarked;
