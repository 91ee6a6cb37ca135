package tidewell.desk.record.pay;

import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** One pool's statements of a day. */
public interface IssuedDay {
    LocalDate date();

    /** Such as {@code correction-2}. */
    String issue();

    List<PoolQuarter> quarters();

    /** Gives each quarter-hour that has any row once, with its place in {@link #quarters}. */
    void readOwners(ObjIntConsumer<List<OwnerQuarter>> reader) throws IOException;
}
