/** Tables, views and schemas that are folders, with no catalog service. */
@NullMarked
package dev.daybreak.storage.iceberg.warehouse;

import org.jspecify.annotations.NullMarked;
