/** Reads ORC and Avro, through their own libraries. */
@NullMarked
package dev.daybreak.storage.records;

import org.jspecify.annotations.NullMarked;
