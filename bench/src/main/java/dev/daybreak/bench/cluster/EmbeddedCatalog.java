package dev.daybreak.bench.cluster;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.ee10.servlet.ServletHolder;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.component.LifeCycle;

/** Iceberg's own REST catalog server on loopback, with its tables' metadata in memory. */
public final class EmbeddedCatalog implements AutoCloseable {
  private final InMemoryCatalog tables =
      new InMemoryCatalog() {
        /** It reaches no file, so a purge would fail on the first manifest. */
        @Override
        public boolean dropTable(TableIdentifier name, boolean purge) {
          return super.dropTable(name, false);
        }
      };
  private final Server server;

  /**
   * Starts it, with one namespace.
   *
   * @param warehouse a table's folder is {@code NAMESPACE/TABLE} below this
   * @param port 0 for any free one
   */
  public EmbeddedCatalog(String warehouse, String namespace, int port) throws Exception {
    tables.initialize("embedded", Map.of(CatalogProperties.WAREHOUSE_LOCATION, warehouse));
    tables.createNamespace(Namespace.of(namespace));
    var handler = new ServletContextHandler();
    handler.addServlet(
        new ServletHolder(new RESTCatalogServlet(new RESTCatalogAdapter(tables))), "/*");
    server = new Server(new InetSocketAddress("127.0.0.1", port));
    server.setHandler(handler);
    server.start();
  }

  public URI uri() {
    return URI.create("http://127.0.0.1:" + server.getURI().getPort());
  }

  /** The catalog behind the server, as another of its users would reach it. */
  public InMemoryCatalog tables() {
    return tables;
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
  }
}
