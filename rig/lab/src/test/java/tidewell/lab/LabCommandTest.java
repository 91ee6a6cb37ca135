package tidewell.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidewell.common.InputException;

@Tag("slow")
class LabCommandTest {
    private static String lab(String... arguments) {
        var out = new StringWriter();
        var command = new LabCommand();
        new CommandLine(command).setOut(new PrintWriter(out)).parseArgs(arguments);
        command.run();
        return out.toString();
    }

    @Test
    void printsARowAndWritesATraceForEachPlanner(@TempDir Path folder) {
        String table = lab("calm", "--units=200", "--pools=1", "--planners=proportional,tidewell", "--trace=" + folder);

        assertThat(table).containsPattern("calm +\\| proportional").containsPattern("calm +\\| tidewell +\\| 100.00");
        assertThat(folder.resolve("calm-tidewell-1-p01.csv")).content().startsWith("t_s,target_kw,delivered_kw");
    }

    @Test
    void theSameSeedGivesTheSameScores() {
        assertThat(lab("share-trip", "--units=100", "--pools=1"))
                .isEqualTo(lab("share-trip", "--units=100", "--pools=1"));
    }

    @Test
    void everyBuiltInFamilyIsAValidRecipe() {
        var families = new Families(120, 2, null);

        assertThat(Families.names())
                .allSatisfy(name -> assertThat(families.cases(name, 1)).isNotEmpty());
    }

    @Test
    void aWrongNameIsRefusedWithTheChoices() {
        assertThatThrownBy(() -> lab("clam")).isInstanceOf(InputException.class).hasMessageContaining("calm, sharp");
        assertThatThrownBy(() -> lab("--planners=best"))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("tidewell");
        assertThatThrownBy(() -> lab("--without=luck"))
                .isInstanceOf(InputException.class)
                .hasMessageContaining("ringing");
    }

    @Test
    void leavingARuleOutChangesOnlyRunsInWhichItActs() {
        String whole = lab("calm", "--units=100", "--pools=1");

        assertThat(lab("calm", "--units=100", "--pools=1", "--without=target_lead"))
                .isNotEqualTo(whole);
        assertThat(lab("calm", "--units=100", "--pools=1", "--without=award_clearance,short_holds"))
                .isEqualTo(whole);
    }
}
