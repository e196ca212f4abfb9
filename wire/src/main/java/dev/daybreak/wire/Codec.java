package dev.daybreak.wire;

import java.io.InputStream;
import java.io.OutputStream;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.smile.SmileFactory;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/**
 * Turns records into bytes and back, as Smile (binary JSON). The bytes can name only the permitted
 * subtypes of a sealed interface, never an arbitrary class. Malformed bytes throw {@link
 * tools.jackson.core.JacksonException}.
 */
public final class Codec {
  // Plans nest as deeply as the SQL that they came from.
  private static final int MAX_DEPTH = 5000;
  private static final SmileMapper MAPPER =
      SmileMapper.builder(
              SmileFactory.builder()
                  // Invariant: all that can be written can be read. A record in the log that cannot
                  // would stop every coordinator, at every replay.
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(MAX_DEPTH)
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxStringLength(Integer.MAX_VALUE)
                          .maxNumberLength(Integer.MAX_VALUE)
                          .build())
                  // Users choose names, and a shared table would keep thousands of any length.
                  .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
                  .build())
          .addModule(new SimpleModule().setValueInstantiators(new RecordConstructors()))
          .enable(SmileWriteFeature.CHECK_SHARED_STRING_VALUES)
          .disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT)
          // A message that was cut short can end in half a surrogate pair. Failing to encode that
          // would close a link, or depose the leader whose log it was for.
          .enable(SmileWriteFeature.LENIENT_UTF_ENCODING)
          // A record's isSomething() method is written as a property, and has no component.
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private Codec() {}

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return MAPPER.readValue(bytes, type);
  }

  public static void encode(Object value, OutputStream out) {
    MAPPER.writeValue(out, value);
  }

  public static <T> T decode(InputStream in, Class<T> type) {
    return MAPPER.readValue(in, type);
  }
}
