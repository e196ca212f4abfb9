/** A real S3 service and DuckDB, started inside a test or the demo. */
@NullMarked
package dev.daybreak.testkit;

import org.jspecify.annotations.NullMarked;
