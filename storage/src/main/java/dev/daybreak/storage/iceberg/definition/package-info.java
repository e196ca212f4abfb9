/** Creates tables, and changes their columns, partitioning, properties and tags. */
@NullMarked
package dev.daybreak.storage.iceberg.definition;

import org.jspecify.annotations.NullMarked;
