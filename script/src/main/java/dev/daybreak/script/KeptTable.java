package dev.daybreak.script;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.daybreak.plan.table.PinnedTable;
import java.util.Optional;

/** The version of a table that a cached view's rows come from. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface KeptTable permits KeptSnapshot, KeptListing {
  /** What a plan calls this version beside the current one. */
  String nameFor(String table);

  boolean matches(PinnedTable now);

  /** This version, given the current one. Empty if it is gone. */
  Optional<PinnedTable> find(String name, PinnedTable now, Binding binding);

  /** How many files it names. A column takes about the room of one. */
  int fileCount();
}
