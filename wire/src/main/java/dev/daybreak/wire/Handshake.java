package dev.daybreak.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The start of every connection. Each end sends its version and a fresh challenge, then answers the
 * other's challenge with the cluster's secret. No message is parsed before both have passed.
 */
final class Handshake extends ByteToMessageDecoder {
  /** Raised whenever a message, a block, the hash of a key or a kernel's answer changes. */
  static final int VERSION = 8;

  /** The release of the JDK's time zone rules, such as 2026a. Answers depend on it too. */
  static final int ZONE_RULES = numberOf(ZoneRulesProvider.getVersions("UTC").lastKey());

  /** For an end that computes nothing, and so may talk to a node with any rules. */
  static final int ANY_ZONE_RULES = 0;

  static final int MAGIC = 0x44425257;
  private static final int CHALLENGE_BYTES = 16;
  private static final int PROOF_BYTES = 32;
  private static final int TIME_LIMIT_SECONDS = 15;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final NodeCredentials credentials;
  private final boolean server;
  private final Consumer<Channel> whenTrusted;
  private final byte[] ourChallenge = new byte[CHALLENGE_BYTES];
  private byte @Nullable [] theirChallenge;
  private @Nullable ChannelFuture greeted;
  private boolean refused;

  private final int zoneRules;

  Handshake(
      NodeCredentials credentials, int zoneRules, boolean server, Consumer<Channel> whenTrusted) {
    this.zoneRules = zoneRules;
    this.credentials = credentials;
    this.server = server;
    this.whenTrusted = whenTrusted;
    RANDOM.nextBytes(ourChallenge);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    ByteBuf greeting = context.alloc().ioBuffer().writeInt(MAGIC).writeInt(engineOf(zoneRules));
    greeted = context.writeAndFlush(greeting.writeBytes(ourChallenge));
    Runnable giveUp =
        () -> {
          if (!context.isRemoved()) {
            var _ = context.close();
          }
        };
    var _ = context.executor().schedule(giveUp, TIME_LIMIT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    if (refused || !context.channel().isOpen()) {
      in.skipBytes(in.readableBytes());
    } else if (theirChallenge == null) {
      if (in.readableBytes() >= 2 * Integer.BYTES + CHALLENGE_BYTES) {
        checkMagic(in.readInt());
        if (objectionTo(in.readInt()) instanceof String objection) {
          refuse(context.channel(), objection);
          return;
        }
        theirChallenge = ByteBufUtil.getBytes(in.readSlice(CHALLENGE_BYTES));
        byte[] proof = proof(server, ourChallenge, theirChallenge);
        var _ = context.writeAndFlush(context.alloc().ioBuffer().writeBytes(proof));
      }
    } else if (in.readableBytes() >= PROOF_BYTES) {
      byte[] proof = ByteBufUtil.getBytes(in.readSlice(PROOF_BYTES));
      if (!MessageDigest.isEqual(proof, proof(!server, theirChallenge, ourChallenge))) {
        throw new DecoderException(
            "it has another cluster's secret. Give every node the same credentials folder.");
      }
      whenTrusted.accept(context.channel());
      context.pipeline().remove(this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Transport.closeAfter(context.channel(), cause);
  }

  /** The protocol's version, with the zone rules above its lowest byte. */
  static int engineOf(int zoneRules) {
    return zoneRules << Byte.SIZE | VERSION;
  }

  private static int numberOf(String release) {
    return Integer.parseInt(release.substring(0, 4)) << Byte.SIZE | release.charAt(4);
  }

  private static String releaseOf(int zoneRules) {
    return "%d%c".formatted(zoneRules >> Byte.SIZE, zoneRules & 0xFF);
  }

  private @Nullable String objectionTo(int engine) {
    int version = engine & 0xFF;
    int theirs = engine >>> Byte.SIZE;
    if (version != VERSION) {
      return "it speaks protocol version %d, and this node %d. Run the same release on every node."
          .formatted(version, VERSION);
    }
    return theirs == zoneRules || theirs == ANY_ZONE_RULES || zoneRules == ANY_ZONE_RULES
        ? null
        : "its JDK has the time zone rules %s, and this node's %s. Give every node a JDK with the same rules."
            .formatted(releaseOf(theirs), releaseOf(zoneRules));
  }

  private static void checkMagic(int magic) {
    if (magic != MAGIC) {
      throw new DecoderException(
          "it is not a Daybreak node, or only one end uses TLS. Check address and credentials.");
    }
  }

  /** TLS may still hold our greeting, without which the other node could not log the cause. */
  private void refuse(Channel channel, String objection) {
    refused = true;
    var cause = new DecoderException(objection);
    var _ = Objects.requireNonNull(greeted).addListener(_ -> Transport.closeAfter(channel, cause));
  }

  // The role is signed too, so that an end's own proof cannot be sent back to it.
  private byte[] proof(boolean ofServer, byte[] proversChallenge, byte[] checkersChallenge) {
    return credentials.sign(
        new byte[] {(byte) (ofServer ? 1 : 0)}, proversChallenge, checkersChallenge);
  }
}
