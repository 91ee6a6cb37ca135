package tidewell.modbus;

import picocli.CommandLine.Command;

/** {@code tidewell sunspec}, which is {@code tidewell agent} with its default profile. */
@Command(
        name = "sunspec",
        description = "Runs the site agent for a battery inverter that speaks SunSpec over Modbus TCP.")
public final class SunSpecCommand extends AgentCommand {}
