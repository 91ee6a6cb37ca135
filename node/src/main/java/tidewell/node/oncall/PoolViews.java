package tidewell.node.oncall;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidewell.web.Json;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Makes each pool's view, and its JSON, once for each {@link PoolView.Basis}, however many ask. So what it gives is never
 * older than what would be made anew. Any thread may use it.
 */
final class PoolViews {
    private static final class Kept {
        final PoolView.Basis basis;
        final PoolView view;
        volatile @Nullable SerializedString json;

        Kept(PoolView.Basis basis) {
            this.basis = basis;
            view = PoolView.of(basis);
        }
    }

    private final Map<String, Kept> kept = new ConcurrentHashMap<>();
    private final JsonMapper mapper = Json.MAPPER
            .rebuild()
            .addModule(new SimpleModule().addSerializer(PoolView.class, new ValueSerializer<>() {
                @Override
                public void serialize(PoolView view, JsonGenerator out, SerializationContext context) {
                    out.writeRawValue(json(view));
                }
            }))
            .build();

    /** Of all that the node hosts. It forgets any other. */
    List<PoolView> of(List<PoolView.Basis> pools) {
        List<PoolView> views = pools.stream().map(this::view).toList();
        if (kept.size() > pools.size()) {
            kept.keySet()
                    .retainAll(pools.stream().map(it -> it.placement().pool()).collect(Collectors.toSet()));
        }
        return views;
    }

    private PoolView view(PoolView.Basis basis) {
        return kept.compute(
                        basis.placement().pool(),
                        (_, last) -> last != null && last.basis.equals(basis) ? last : new Kept(basis))
                .view;
    }

    byte[] json(NodeStatus status) {
        return mapper.writeValueAsBytes(status);
    }

    @SuppressWarnings("ReferenceEquality")
    private SerializedString json(PoolView view) {
        Kept last = kept.get(view.pool());
        if (last == null || last.view != view) {
            return new SerializedString(Json.MAPPER.writeValueAsString(view));
        }
        SerializedString json = last.json;
        if (json == null) {
            json = new SerializedString(Json.MAPPER.writeValueAsString(view));
            last.json = json;
        }
        return json;
    }
}
