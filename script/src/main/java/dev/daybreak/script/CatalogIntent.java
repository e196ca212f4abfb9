package dev.daybreak.script;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A change of the catalog. It is logged as JSON before it is carried out. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface CatalogIntent {
  /** Changes nothing. */
  record Nothing() implements CatalogIntent {}
}
