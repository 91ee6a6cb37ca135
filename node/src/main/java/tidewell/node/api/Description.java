package tidewell.node.api;

import java.io.InputStream;
import java.util.Objects;
import tidewell.web.Access;
import tidewell.web.Response;
import tidewell.web.Router;

/** {@code GET /v1/openapi.yaml}. */
public final class Description {
    private Description() {}

    public static void mount(Router router) {
        router.get("/v1/openapi.yaml", Access.ANYONE, _ -> {
            try (InputStream text = Objects.requireNonNull(Description.class.getResourceAsStream("openapi.yaml"))) {
                return Response.bytes("application/yaml", text.readAllBytes());
            }
        });
    }
}
