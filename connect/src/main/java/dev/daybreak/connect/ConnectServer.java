package dev.daybreak.connect;

import dev.daybreak.api.client.Client;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.jspecify.annotations.Nullable;

/** One coordinator's port for Spark Connect's clients. */
public final class ConnectServer implements AutoCloseable {
  private static final int MAX_CALLS = 1024;
  private static final int MAX_CALLS_OF_CONNECTION = 128;

  /** Plans are read by recursion. Untouched stack costs nothing. */
  private static final long STACK_BYTES = 32 << 20;

  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          MAX_CALLS,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("connect").stackSize(STACK_BYTES).daemon().factory());
  private final Server server;

  /**
   * Starts listening.
   *
   * @param tls null only on loopback, since each call has a token
   * @param clients connects to the pool's API with a token
   */
  public ConnectServer(
      String host, int port, @Nullable SslContextBuilder tls, Function<String, Client> clients)
      throws IOException {
    if (tls == null && !InetAddress.getByName(host).isLoopbackAddress()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "Off loopback, Spark Connect is served only with TLS.");
    }
    var admission = new Admission(clients, Runtime.getRuntime().maxMemory());
    var service = new Service();
    var description =
        ExecutePlanRequest.getDescriptor().getFile().findServiceByName("SparkConnectService");
    var definition = ServerServiceDefinition.builder(description.getFullName());
    for (var method : description.getMethods()) {
      definition.addMethod(
          MethodDescriptor.newBuilder(Exchange.BYTES, Exchange.BYTES)
              .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
              .setFullMethodName(
                  MethodDescriptor.generateFullMethodName(
                      description.getFullName(), method.getName()))
              .build(),
          (call, headers) ->
              new Exchange(call)
                  .start(
                      threads,
                      headers,
                      admission,
                      (exchange, client, request) ->
                          service.serve(method.getName(), exchange, client, request)));
    }
    var builder =
        NettyServerBuilder.forAddress(new InetSocketAddress(host, port))
            .directExecutor()
            .maxInboundMessageSize(Integer.MAX_VALUE)
            .addStreamTracerFactory(
                new ServerStreamTracer.Factory() {
                  @Override
                  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                    return new RequestSize();
                  }
                })
            .maxConcurrentCallsPerConnection(MAX_CALLS_OF_CONNECTION)
            .keepAliveTime(1, TimeUnit.MINUTES)
            .permitKeepAliveTime(5, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addService(definition.build());
    if (tls != null) {
      builder.sslContext(GrpcSslContexts.configure(tls, SslProvider.JDK).build());
    }
    server = builder.build().start();
  }

  @Override
  public void close() {
    server.shutdownNow();
    threads.shutdownNow();
  }
}
