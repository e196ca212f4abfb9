/**
 * The catalog of Iceberg tables, views and schemas. The packages below read, commit and keep them.
 * No other uses Iceberg's library, so other jobs never load that.
 */
@NullMarked
package dev.daybreak.storage.iceberg;

import org.jspecify.annotations.NullMarked;
