package tidewell.drill.support;

import java.io.Console;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;

/** Tells a person what is going on: lines that scroll, and on a terminal a table that stays below them. */
public final class Progress {
    private final PrintWriter out;
    private final boolean terminal;
    private List<String> table = List.of();

    public Progress(PrintWriter out) {
        this.out = out;
        terminal = Optional.ofNullable(System.console())
                        .filter(Console::isTerminal)
                        .isPresent()
                && !"dumb".equals(System.getenv("TERM"));
    }

    public boolean redraws() {
        return terminal;
    }

    public synchronized void say(String line) {
        redraw(List.of(line), table);
    }

    public void warn(String problem) {
        say("WARNING: " + problem);
    }

    /** Replaces the table on a terminal, and prints it anew elsewhere. */
    public synchronized void show(List<String> lines) {
        redraw(terminal ? List.of() : lines, terminal ? lines : List.of());
    }

    private void redraw(List<String> scrolling, List<String> nextTable) {
        if (!table.isEmpty()) {
            out.print("\u001b[" + table.size() + "F\u001b[J"); // Up to the table's first line, and erase from there.
        }
        table = nextTable;
        scrolling.forEach(out::println);
        table.forEach(out::println);
        out.flush();
    }
}
