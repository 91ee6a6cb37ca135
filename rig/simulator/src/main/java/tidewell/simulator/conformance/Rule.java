package tidewell.simulator.conformance;

import java.util.List;

/** A rule of the unit protocol, under the name that the reference page gives it. */
record Rule(String name, String statement, Test test) {
    interface Test {
        void run(Probe probe) throws InterruptedException;
    }

    static final List<Rule> ALL = List.of(
            new Rule("reports", "reports once in each period, with a boot id and a steady clock", LinkRules::reports),
            new Rule("apply", "applies a good command, and says so", eachWay(FenceRules::apply)),
            new Rule("holders", "reports to every holder, and obeys each", LinkRules::holders),
            new Rule("order", "applies commands only in rising (epoch, revision)", FenceRules::order),
            new Rule("copies", "applies a command once", eachWay(FenceRules::copies)),
            new Rule("token", "refuses a token below the highest that it has seen", FenceRules::token),
            new Rule("deadline", "refuses a command from its apply_by_ms on", FenceRules::deadline),
            new Rule("boot-id", "refuses a command for another boot", FenceRules::bootId),
            new Rule("hold", "ends a setpoint when its hold does, even with no link", eachWay(FenceRules::hold)),
            new Rule("meter", "meters watts above the baseline, discharge positive", RecordRules::meter),
            new Rule("meter-age", "dates a reading by when it saw the meter change", MeterAgeRule::meterAge),
            new Rule("pace", "reports at the pace that a command asks for", AbilityRules::pace),
            new Rule("gap", "refuses only new setpoints within its maker's gap", eachWay(AbilityRules::gap)),
            new Rule(
                    "keep-alive",
                    "lets only a good keep-alive extend a lease, within the hold",
                    eachWay(LeaseRules::keepAlive)),
            new Rule("standby", "keeps a link quiet only while every holder allows it", AbilityRules::standby),
            new Rule("trip", "reports at once that its inverter has stopped", TripRule::trip),
            new Rule("records", "makes one record for each command, and repeats it", RecordRules::records),
            new Rule("counters", "counts each direction, and reports its open record", CounterRules::counters),
            new Rule("receipts", "forgets just the records that a receipt covers", RecordRules::receipts),
            new Rule("backlog", "sends a backlog oldest first, 64 records at a time", RecordRules::backlog),
            new Rule("reboot", "keeps only its token and closed records through a power cut", RecordRules::reboot),
            new Rule("revert", "leaves no setpoint for longer than it states, if it dies", RevertRule::revert),
            new Rule("slots-version", "says which Welcome gave its slot", LinkRules::slotsVersion),
            new Rule("welcome", "follows its bucket to other holders", LinkRules::welcome));

    private static Test eachWay(Test test) {
        return probe -> probe.inEachDirection(test);
    }
}
