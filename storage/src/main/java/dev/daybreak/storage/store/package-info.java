/** Object stores: S3 and local paths behind one interface. */
@NullMarked
package dev.daybreak.storage.store;

import org.jspecify.annotations.NullMarked;
