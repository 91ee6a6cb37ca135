package tidewell.drill.operate;

import picocli.CommandLine.Command;
import tidewell.common.Subcommand;

@Command(
        name = "operate",
        description = "The operator's steps of a drill whose nodes and simulators run on other machines.",
        subcommands = {EnrolStep.class, RunStep.class, ExportStep.class, ClocksCommand.class, ProfileCommand.class})
public final class OperateCommand implements Subcommand {}
