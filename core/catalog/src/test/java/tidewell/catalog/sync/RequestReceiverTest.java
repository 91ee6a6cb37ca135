package tidewell.catalog.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.Outcome;
import tidewell.catalog.wire.Progress;
import tidewell.catalog.wire.RequestPart;
import tidewell.catalog.wire.UnitQuery;
import tidewell.protocol.Clock;

class RequestReceiverTest implements Clock {
    private static final CatalogRequest.Builder QUERY =
            CatalogRequest.newBuilder().setListUnits(UnitQuery.newBuilder().setPool("p"));

    private final List<Progress> answers = new ArrayList<>();
    private int runs;
    private final RequestReceiver receiver = new RequestReceiver(
            this,
            (_, message) -> answers.add(message.getProgress()),
            (_, _, done) -> done.accept(Outcome.newBuilder().setVersion(++runs).build()));

    private Outcome send(long id, CatalogRequest.Builder request) {
        receiver.receive(
                1,
                RequestPart.newBuilder()
                        .setId(id)
                        .setCount(1)
                        .setRequest(request.build().toByteString())
                        .build());
        return answers.getLast().getOutcome();
    }

    /** A page of units is megabytes, and a reader may ask for many a second. */
    @Test
    void theOutcomeOfAChangeIsKeptAndThatOfAQueryIsNot() {
        var change = CatalogRequest.newBuilder().setEnlist(true);
        assertThat(send(1, change)).isEqualTo(send(1, change));
        assertThat(send(2, QUERY)).isNotEqualTo(send(2, QUERY));
    }

    @Test
    void manyQueriesKeepNoChangeOut() {
        for (int id = 0; id < 5_000; id++) {
            var _ = send(id, QUERY);
        }
        assertThat(send(-1, CatalogRequest.newBuilder().setEnlist(true)).getVersion())
                .isEqualTo(5_001);
    }

    @Override
    public long nowMillis() {
        return 0;
    }

    @Override
    public long wallMicros() {
        return 0;
    }
}
