package tidewell.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingGoesBackInTest {
    private static List<String> areas(String rows) {
        var areas = new ArrayList<String>();
        Table.read(
                "fleet.csv",
                new StringReader("unit,charge_kw,capacity_kwh,superseded,area\n" + rows),
                List.of("unit"),
                row -> {
                    row.number("charge_kw");
                    row.number("capacity_kwh");
                    areas.add(row.name("area"));
                });
        return areas;
    }

    @Test
    void thoughItsLastLabelIsASmallNumber() {
        assertThat(areas("u1,5,10,false,7\nu2,5,10,false,2.1\n")).containsExactly("7", "2.1");
    }

    @Test
    void butNotWithADecimalCommaTypedIntoIt() {
        assertThatThrownBy(() -> areas("u1,5,10,false,7\nu2,5,13,5,false,7\n")).hasMessageContaining("line 3");
    }
}
