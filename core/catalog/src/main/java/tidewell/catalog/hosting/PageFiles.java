package tidewell.catalog.hosting;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidewell.catalog.directory.CatalogCodec;
import tidewell.catalog.wire.Page;
import tidewell.catalog.wire.PageQuery;
import tidewell.catalog.wire.Pages;
import tidewell.replication.storage.Disk;

/**
 * The pages of the groups that this node hosts, a file each. Only a {@code CatalogRebuild} reads them. A pool's own log would not
 * do: it lacks the transfers that wait, and a shard's has units as retired while it does not own them.
 */
public final class PageFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PageFiles.class);
    private static final String NEXT = "next";

    private final Disk disk;
    private final Executor loop;

    /** What is not on the disk yet, by file. Empty for one that is to go. */
    private final Map<String, Optional<Page>> due = new HashMap<>();

    private final List<Runnable> waiting = new ArrayList<>();
    private boolean writing;
    private boolean failing;

    public PageFiles(Disk disk, Executor loop) {
        this.disk = disk;
        this.loop = loop;
    }

    void keep(Page page) {
        due.put(file(page.getPool(), page.getIndex()), Optional.of(page));
    }

    void drop(String group, int pages) {
        for (int index = 0; index < pages; index++) {
            due.put(file(group, index), Optional.empty());
        }
    }

    /** Once all that has been given so far is. */
    void whenWritten(Runnable then) {
        if (due.isEmpty()) {
            then.run();
        } else {
            waiting.add(then);
        }
    }

    public void tick() {
        if (!writing && !due.isEmpty()) {
            writing = true;
            var batch = Map.copyOf(due);
            int served = waiting.size();
            disk.inBackground(() -> {
                Optional<IOException> problem = write(batch);
                loop.execute(() -> written(batch, served, problem));
            });
        }
    }

    /** The answer comes on the loop, without the pages that are missing or damaged. */
    public void read(PageQuery query, Consumer<Pages> answer) {
        List<String> files = query.getIndexesList().stream()
                .limit(Hosting.MAX_PAGES_A_QUERY)
                .map(index -> file(query.getPool(), index))
                .toList();
        var unwritten = Map.copyOf(due);
        disk.inBackground(() -> {
            var pages = Pages.newBuilder();
            files.forEach(file -> unwritten.getOrDefault(file, load(file)).ifPresent(pages::addPages));
            loop.execute(() -> answer.accept(pages.build()));
        });
    }

    private Optional<IOException> write(Map<String, Optional<Page>> batch) {
        try {
            for (var entry : batch.entrySet()) {
                String file = entry.getKey();
                Optional<Page> page = entry.getValue();
                if (page.isEmpty()) {
                    disk.delete(file);
                } else if (!page.equals(load(file))) {
                    ByteString bytes = CatalogCodec.seal(page.get().toByteString());
                    disk.write(NEXT, 0, bytes);
                    disk.sync(NEXT);
                    disk.rename(NEXT, file);
                }
            }
            return Optional.empty();
        } catch (IOException problem) {
            return Optional.of(problem);
        }
    }

    private void written(Map<String, Optional<Page>> batch, int served, Optional<IOException> problem) {
        if (problem.isEmpty()) {
            batch.forEach(due::remove);
            List<Runnable> done = due.isEmpty() ? waiting : waiting.subList(0, served);
            done.forEach(Runnable::run);
            done.clear();
        } else if (!failing) {
            LOG.warn(
                    "{} cannot be written ({}). Check the disk; the node keeps trying.",
                    disk,
                    problem.get().toString());
        }
        failing = problem.isPresent();
        writing = false;
    }

    private Optional<Page> load(String file) {
        try {
            return Optional.of(Page.parseFrom(CatalogCodec.unseal(disk.read(file))));
        } catch (IOException missingOrDamaged) {
            return Optional.empty();
        }
    }

    private static String file(String group, int index) {
        return group + "." + index;
    }

    @Override
    public void close() {
        disk.close();
    }
}
