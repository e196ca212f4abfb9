/** What tests, simulators and the demo share: an S3 service, DuckDB and a stand-in planner. */
@NullMarked
package dev.daybreak.testkit;

import org.jspecify.annotations.NullMarked;
