package tidewell.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidewell.protocol.log.Unit;

class OwnersTest {
    private static final Unit ASH = Unit.newBuilder().setOwner("Ash").build();

    @Test
    void aChangeTakesNothingThatCameBeforeItWasMade() {
        Unit unit = Owners.handOver(Owners.handOver(ASH, "Birch", 0, 100), "Cedar", 300, 200);
        assertThat(ownersAt(unit, 99, 100, 299, 300)).containsExactly("Ash", "Birch", "Birch", "Cedar");
    }

    @Test
    void aChangeThatIsStillToComeCanBeReplacedOrCalledOff() {
        Unit planned = Owners.handOver(ASH, "Birch", 500, 100);
        assertThat(ownersAt(Owners.handOver(planned, "Cedar", 400, 200), 399, 400, 500))
                .containsExactly("Ash", "Cedar", "Cedar");
        assertThat(Owners.handOver(planned, "Ash", 0, 200)).isEqualTo(ASH);
        assertThat(Owners.handOver(planned, "Birch", 500, 200)).isEqualTo(planned);
    }

    private static List<String> ownersAt(Unit unit, long... micros) {
        return Arrays.stream(micros)
                .mapToObj(time -> Owners.at(unit.getOwner(), unit.getFormerOwnersList(), time))
                .toList();
    }
}
