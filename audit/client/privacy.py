"""Searches all that a grid operator can fetch for owners' names."""
import io
import re
import subprocess
import time
import zipfile
from collections.abc import Iterator
from pathlib import Path

from ..history import OWNER_PREFIX, Row
from .records import Records
from .web import Web, identity

ZSTD_FRAME = re.compile(rb"\x28\xb5\x2f\xfd")


def search(records: Records, operator: Path, row: Row) -> None:
    probe, web, day = records.history.probe, Web(identity(operator)), time.strftime("%Y-%m-%d", time.gmtime())
    pages = [f"epochs/{row.epoch}", "settlement.csv", "settlement.parquet", "unreported.csv", "impossible.csv",
             "unmatched.csv", "roster.csv", "units", "troubles", "segments.zip", "segments.zip?shard=0",
             f"proof.json?unit={row.unit}", f"owners.csv?day={day}", f"statement.csv?day={day}",
             f"owners.csv?day={day}&owner={row.owner}"]
    logs = [f"/v1/logs/{log}/{page}" for log in (row.pool, f"{row.pool}~0") for page in ("tail", "segments/1")]
    for path in [*(f"/v1/pools/{row.pool}/{page}" for page in pages), *logs, f"/v1/units/{row.unit}", "/v1/status"]:
        reply = records.nodes.insist(lambda address: web.get(address, path, 30), 30)
        probe("privacy", f"{path}, answered with {reply.status}, names an owner", False,
              reply.status not in (200, 400, 403, 404) or reply.status == 200 and _names_an_owner(reply.body))
    chains = [records.nodes.admin.get(records.nodes.any(), f"/v1/pools/{row.pool}/segments.zip{query}", 30).body
              for query in ["", "?shard=0"]]
    probe("privacy", "the same search finds them in an admin's segments", True, any(map(_names_an_owner, chains)))
    for form in "csv", "parquet":
        folder = records.tidewell.out / f"export-operator-{form}"
        probe("privacy", f"the operator's export as {form}, and its verify, exit with", [0, 0], [
            records.tidewell.run("export", "--pool", row.pool, "--format", form, "--out", folder,
                                 "--node", records.nodes.any(), "--tls", operator),
            records.tidewell.run("verify", folder)])
        probe("privacy", "its files that name an owner", [],
              [file.name for file in folder.rglob("*") if file.is_file() and _names_an_owner(file.read_bytes())])


def _names_an_owner(content: bytes) -> bool:
    return any(OWNER_PREFIX.encode() in plain for plain in _unpacked(content))


def _unpacked(content: bytes) -> Iterator[bytes]:
    yield content
    if content.startswith(b"PK"):
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            for name in archive.namelist():
                yield from _unpacked(archive.read(name))
    else:
        # zstd writes out each frame, and then fails on the bytes that follow it.
        for frame in ZSTD_FRAME.finditer(content):
            yield subprocess.run(["zstd", "-dc"], input=content[frame.start():], capture_output=True).stdout
