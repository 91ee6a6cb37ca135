package tidewell.catalog.edit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import tidewell.catalog.directory.UnitRows;
import tidewell.catalog.wire.FormerLabel;
import tidewell.catalog.wire.UnitRow;
import tidewell.catalog.wire.UnitRowOrBuilder;
import tidewell.common.Labels;

/** What a unit's labels were at each time, so that energy stays with those that it was given under. */
public final class LabelHistory {
    /** Stands for a value that there was no more room for. */
    private static final String FORGOTTEN = "(unknown)";

    /** Of one unit's former labels. That is over twenty of the usual length. */
    private static final int MAX_BYTES = 1_000;

    private LabelHistory() {}

    /** Its labels from each time on, in microseconds of UTC. */
    public static NavigableMap<Long, Map<String, String>> of(UnitRow row) {
        var byTime = new TreeMap<Long, Map<String, String>>();
        Map<String, String> labels = UnitRows.labels(row);
        for (FormerLabel former : row.getFormerLabelsList().reversed()) {
            byTime.putIfAbsent(former.getUntilUs(), labels);
            labels = new TreeMap<>(labels);
            labels.put(former.getColumn(), former.getValue());
            labels.values().removeIf(String::isEmpty);
        }
        byTime.put(Long.MIN_VALUE, labels);
        return byTime;
    }

    static boolean hasAny(UnitRowOrBuilder row) {
        return row.getLabelsCount() > 0 || row.getFormerLabelsCount() > 0;
    }

    /** The edited row, with what the edit ends. A battery has a grid connection before anyone has entered it, so no lack of one is kept. */
    static UnitRow noted(UnitRow before, UnitRow edited, long askedMicros) {
        Map<String, String> old = UnitRows.labels(before);
        Map<String, String> now = UnitRows.labels(edited);
        if (old.equals(now)) {
            return edited;
        }
        var all = new ArrayList<>(before.getFormerLabelsList());
        long micros = all.isEmpty()
                ? askedMicros
                : Math.max(askedMicros, all.getLast().getUntilUs());
        var columns = new TreeSet<>(old.keySet());
        now.keySet().stream()
                .filter(column -> !column.equals(Labels.CONNECTION))
                .forEach(columns::add);
        for (String column : columns) {
            String value = old.getOrDefault(column, "");
            if (!value.equals(now.getOrDefault(column, ""))) {
                all.add(FormerLabel.newBuilder()
                        .setColumn(column)
                        .setValue(value)
                        .setUntilUs(micros)
                        .build());
            }
        }
        while (all.stream().mapToInt(FormerLabel::getSerializedSize).sum() > MAX_BYTES) {
            forgetOldest(all);
        }
        return edited.toBuilder().clearFormerLabels().addAllFormerLabels(all).build();
    }

    /** One entry for each column then says that all before it is not known. Only dozens of columns leave no room for those. */
    private static void forgetOldest(List<FormerLabel> all) {
        all.stream()
                .filter(former -> !former.getValue().equals(FORGOTTEN))
                .findFirst()
                .ifPresentOrElse(
                        oldest -> {
                            all.removeIf(former -> former.getColumn().equals(oldest.getColumn())
                                    && former.getValue().equals(FORGOTTEN));
                            all.set(
                                    all.indexOf(oldest),
                                    oldest.toBuilder().setValue(FORGOTTEN).build());
                        },
                        all::removeFirst);
    }
}
