package tidewell.common;

import java.io.StringReader;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Fills a record from a YAML mapping, so that the record's declaration is the whole schema. */
final class RecordBinder {
    private RecordBinder() {}

    static <T> T bind(Yaml mapping, Class<T> type, List<String> otherKeys) {
        RecordComponent[] components = type.getRecordComponents();
        List<String> keys = new ArrayList<>(otherKeys);
        Arrays.stream(components).forEach(component -> keys.add(Words.key(component.getName())));
        mapping.allowOnly(keys);
        Object[] values =
                Arrays.stream(components).map(c -> valueOf(mapping, c)).toArray();
        try {
            Constructor<T> constructor = type.getDeclaredConstructor(
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(values);
        } catch (ReflectiveOperationException e) {
            if (e instanceof InvocationTargetException && e.getCause() instanceof InputException refusal) {
                throw mapping.error(String.valueOf(refusal.getMessage()));
            }
            throw new IllegalStateException("cannot construct " + type, e);
        }
    }

    private static @Nullable Object valueOf(Yaml mapping, RecordComponent component) {
        String key = Words.key(component.getName());
        Optional<Yaml> given = mapping.find(key)
                .or(() -> Optional.ofNullable(component.getAnnotation(Default.class))
                        .map(fallback -> Yaml.read("the default of " + key, new StringReader(fallback.value()))));
        if (given.isEmpty() && component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
            return null;
        }
        return convert(
                given.orElseGet(() -> mapping.get(key)),
                component.getGenericType(),
                component.getAnnotation(Range.class));
    }

    private static Object convert(Yaml value, Type type, @Nullable Range range) {
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            if (generic.getRawType().equals(List.class)) {
                return value.items().stream()
                        .map(item -> convert(item, arguments[0], range))
                        .toList();
            }
            Map<Object, Object> map = new LinkedHashMap<>();
            value.entries()
                    .forEach((key, item) ->
                            map.put(mapKey(key, item, arguments[0]), convert(item, arguments[1], range)));
            return Collections.unmodifiableMap(map);
        }
        Class<?> plain = (Class<?>) type;
        double min = range == null ? Long.MIN_VALUE : range.min();
        double max = range == null ? 0x1p63 : range.max();
        return switch (plain.getSimpleName()) {
            case "Yaml" -> value;
            case "String" -> value.text();
            case "double", "Double" -> value.number(min, max);
            case "long", "Long" -> value.whole(min, max);
            case "int", "Integer" -> (int) value.whole(toInt(min), toInt(max));
            case "boolean", "Boolean" ->
                Words.flag(value.text()).orElseThrow(() -> value.error(Words.notAFlag(value.text())));
            default ->
                plain.isEnum()
                        ? Words.choice(plain, value.text())
                                .orElseThrow(() -> value.error(Words.notAChoice(plain, value.text())))
                        : bind(value, plain, List.of());
        };
    }

    private static int toInt(double bound) {
        return Math.clamp((long) bound, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    private static Object mapKey(String key, Yaml item, Type type) {
        if (type.equals(String.class)) {
            return key;
        }
        try {
            return Integer.valueOf(key);
        } catch (NumberFormatException e) {
            throw item.error("the key is not a whole number. Give one.");
        }
    }
}
