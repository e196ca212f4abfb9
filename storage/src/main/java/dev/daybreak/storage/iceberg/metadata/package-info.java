/** Iceberg's library over the pool's store: metadata files, manifests and types. */
@NullMarked
package dev.daybreak.storage.iceberg.metadata;

import org.jspecify.annotations.NullMarked;
