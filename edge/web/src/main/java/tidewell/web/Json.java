package tidewell.web;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.stream.Collectors;
import tidewell.common.InputException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;

/** The JSON of the HTTP interface: records with their components in snake_case, and nulls left out. */
public final class Json {
    /** Skips unknown fields, so that an old client can read a newer node. */
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .changeDefaultPropertyInclusion(rule -> rule.withValueInclusion(JsonInclude.Include.NON_NULL))
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private static final JsonMapper STRICT = MAPPER.rebuild()
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .build();

    private Json() {}

    /** Reads what a client sent. A component that may be left out must have a reference type, and is then null. */
    public static <T> T parse(byte[] body, Class<T> type) {
        try {
            T value = STRICT.readValue(body, type);
            if (value == null) {
                throw new InputException("the body must be a JSON object");
            }
            return value;
        } catch (JacksonException problem) {
            throw new InputException(explain(problem), problem);
        }
    }

    private static String explain(JacksonException problem) {
        String field = problem.getPath().stream()
                .map(step -> step.getPropertyName() != null ? step.getPropertyName() : "" + step.getIndex())
                .collect(Collectors.joining("."));
        return switch (problem) {
            case UnrecognizedPropertyException unknown ->
                "field " + field + " is not known: the fields are " + unknown.getKnownPropertyIds();
            case MismatchedInputException _ when field.isEmpty() -> "the body must be one JSON object";
            case MismatchedInputException mismatch -> "field " + field + " must be " + kind(mismatch.getTargetType());
            case InputCoercionException _ -> "field " + field + " is out of range";
            case DatabindException _
            when problem.getCause() instanceof InputException refusal -> "" + refusal.getMessage();
            default ->
                "the body is not valid JSON" + (field.isEmpty() ? "" : " at field " + field) + ": "
                        + withoutAdviceToProgrammers(problem.getOriginalMessage());
        };
    }

    /** The parser suggests switching on its own features, which a client cannot do. */
    private static String withoutAdviceToProgrammers(String message) {
        return message.replaceFirst(": enable `.*", "");
    }

    private static String kind(Class<?> type) {
        return switch (type == null ? "" : type.getSimpleName()) {
            case "int", "long", "Integer", "Long" -> "a whole number, without quotes";
            case "double", "Double", "BigDecimal" -> "a number, without quotes";
            case "boolean", "Boolean" -> "true or false";
            case "String" -> "text";
            default -> "given, with the type that /v1/openapi.yaml describes";
        };
    }
}
