package dev.daybreak.wire;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.introspect.AnnotatedConstructor;
import tools.jackson.databind.module.SimpleValueInstantiators;

/**
 * Has Jackson call constructors by plain reflection. Its own {@code invokeWithArguments} builds a
 * method type for every object, which was half of the time of decoding: journal/leader-load.md.
 */
@SuppressWarnings("serial")
final class RecordConstructors extends SimpleValueInstantiators {
  @Override
  public ValueInstantiator modifyValueInstantiator(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueInstantiator usual) {
    return usual instanceof StdValueInstantiator standard
            && usual.getWithArgsCreator() instanceof AnnotatedConstructor creator
            && creator.getAnnotated().trySetAccessible()
        ? new Reflective(standard, creator.getAnnotated())
        : usual;
  }

  private static final class Reflective extends StdValueInstantiator {
    private final Constructor<?> constructor;

    Reflective(StdValueInstantiator usual, Constructor<?> constructor) {
      super(usual);
      this.constructor = constructor;
    }

    @Override
    public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
      try {
        return constructor.newInstance(arguments);
      } catch (InvocationTargetException e) {
        if (e.getCause() instanceof Error error) {
          throw error;
        }
        throw rewrapCtorProblem(context, e);
      } catch (ReflectiveOperationException | IllegalArgumentException e) {
        throw rewrapCtorProblem(context, e);
      }
    }
  }
}
