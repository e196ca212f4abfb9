/** Tables, views and schemas in a REST catalog. */
@NullMarked
package dev.daybreak.storage.iceberg.rest;

import org.jspecify.annotations.NullMarked;
