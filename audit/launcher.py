"""The product's command line."""
import itertools
import os
import subprocess
from pathlib import Path

COMMAND_TIMEOUT_S = 180
SMALL_JVM = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx1g"


class Launcher:
    def __init__(self, program: Path, out: Path) -> None:
        self.program = program.resolve()
        self.out = out
        self.logs = itertools.count(1)

    def start(self, log: str, *arguments: object, **environment: str) -> "subprocess.Popen[bytes]":
        """In a session of its own: a paused process gets SIGHUP when the shell that started its group exits."""
        with (self.out / f"{log}.log").open("ab") as file:
            return subprocess.Popen(
                [str(self.program), *map(str, arguments)], stdin=subprocess.DEVNULL, stdout=file, stderr=file,
                start_new_session=True, env={"TIDEWELL_JAVA_OPTS": SMALL_JVM, **os.environ, **environment})

    def run(self, *arguments: object) -> int:
        """Gives the exit code. The output goes to a log named after the command."""
        return self._finish(self.start(str(arguments[0]), *arguments))

    def said(self, *arguments: object) -> tuple[int, str]:
        """Gives the exit code and the output, which has a log of its own."""
        log = f"{arguments[0]}-{next(self.logs)}"
        return self._finish(self.start(log, *arguments)), (self.out / f"{log}.log").read_text(errors="replace")

    def must(self, *arguments: object) -> None:
        if self.run(*arguments) != 0:
            raise RuntimeError(f"tidewell {arguments[0]} failed: see {self.out / str(arguments[0])}.log")

    @staticmethod
    def _finish(process: "subprocess.Popen[bytes]") -> int:
        try:
            return process.wait(COMMAND_TIMEOUT_S)
        finally:
            process.kill()
