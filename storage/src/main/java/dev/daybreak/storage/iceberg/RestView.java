package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.rest.requests.ImmutableCreateViewRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.LoadViewResponse;
import org.apache.iceberg.view.ViewMetadata;

/**
 * A view of a REST catalog, whose properties hold its receipts. A change requires only its UUID.
 */
final class RestView implements Slot<ViewMetadata> {
  private final CatalogClient client;
  private final TableIdentifier name;
  private Optional<ViewMetadata> seen = Optional.empty();

  RestView(CatalogClient client, TableIdentifier name) {
    this.client = client;
    this.name = name;
  }

  @Override
  public Content<ViewMetadata> look() {
    seen =
        client.mayHaveViews()
            ? client
                .get(paths -> paths.view(name), Map.of(), LoadViewResponse.class)
                .map(LoadViewResponse::metadata)
            : Optional.empty();
    return new Content<>(
        seen, Receipts.parse(seen.map(view -> view.properties().get(Receipts.KEY)).orElse(null)));
  }

  @Override
  public void send(Content<ViewMetadata> next) {
    if (!client.mayHaveViews()) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "The catalog keeps no views, and so no functions.");
    }
    if (next.value().isEmpty()) {
      client.delete(paths -> paths.view(name), Map.of());
      return;
    }
    ViewMetadata view = next.value().get();
    var receipts = new MetadataUpdate.SetProperties(Map.of(Receipts.KEY, next.receipts().text()));
    if (seen.isEmpty()) {
      var request =
          ImmutableCreateViewRequest.builder()
              .name(name.name())
              .location(view.location())
              .schema(view.schema())
              .viewVersion(view.currentVersion())
              .properties(RESTUtil.merge(view.properties(), receipts.updated()))
              .build();
      var _ = client.post(paths -> paths.views(name.namespace()), request, LoadViewResponse.class);
      return;
    }
    List<MetadataUpdate> changes = new ArrayList<>(view.changes());
    changes.add(receipts);
    var request =
        new UpdateTableRequest(UpdateRequirements.forReplaceView(seen.get(), changes), changes);
    var _ = client.post(paths -> paths.view(name), request, LoadViewResponse.class);
  }
}
