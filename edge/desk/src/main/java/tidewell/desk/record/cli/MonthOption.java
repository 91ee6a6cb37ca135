package tidewell.desk.record.cli;

import java.time.LocalDate;
import java.time.YearMonth;
import java.time.format.DateTimeParseException;
import java.util.List;
import tidewell.common.InputException;
import tidewell.settlement.Question;
import tidewell.settlement.statement.Quarters;

/** Reads {@code --month}. */
final class MonthOption {
    private MonthOption() {}

    static List<Quarters> days(String month, String zone) {
        try {
            LocalDate first = YearMonth.parse(month).atDay(1);
            return first.datesUntil(first.plusMonths(1))
                    .map(date -> Question.EVERYTHING
                            .with("day", date)
                            .with("zone", zone)
                            .day())
                    .toList();
        } catch (DateTimeParseException problem) {
            throw new InputException("month is '" + month + "': give one such as 2027-03", problem);
        }
    }
}
