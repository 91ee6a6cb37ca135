package tidewell.catalog.hosting;

import tidewell.catalog.sync.RequestSender;
import tidewell.catalog.wire.CatalogRequest;
import tidewell.catalog.wire.News;
import tidewell.catalog.wire.Outcome;

/**
 * Clears away the logs that left this node without its setting them aside. Such a log may also be the one sign that the
 * catalog is old, so it goes only by the word of a leader that is current and {@linkplain Certainty certain}.
 */
public final class LeftoverLogs {
    private final Hosting hosting;
    private final RequestSender sender;
    private boolean asking;

    public LeftoverLogs(Hosting hosting, RequestSender sender) {
        this.hosting = hosting;
        this.sender = sender;
    }

    /** News may come from a deposed leader, so it only prompts the question. */
    public void heardFromLeader(News news) {
        if (asking || news.getUncertain() || hosting.leftovers().isEmpty()) {
            return;
        }
        asking = true;
        var question = CatalogRequest.newBuilder().setSurvey(true);
        sender.submit(question.build().toByteString(), outcome -> {
            asking = false;
            if (outcome.getStatus() == Outcome.Status.DONE) {
                hosting.dropLeftovers(outcome.getVersion());
            }
        });
    }
}
