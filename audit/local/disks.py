"""What can happen to the data folder of a node that is down."""
import random
import shutil
from pathlib import Path

MAX_TORN_BYTES = 64


def keep_copy(data: Path) -> None:
    shutil.copytree(data, data.with_suffix(".old"))


def empty_disk(data: Path, _: random.Random) -> None:
    shutil.rmtree(data)


def old_disk(data: Path, _: random.Random) -> None:
    shutil.rmtree(data)
    if data.with_suffix(".old").exists():
        shutil.copytree(data.with_suffix(".old"), data)


def torn_write(data: Path, chance: random.Random) -> None:
    """The newest log of every group loses its last bytes, or has noise in their place."""
    for folder in sorted({log.parent for log in data.rglob("*.log")}):
        newest = max(folder.glob("*.log"), key=lambda log: int(log.stem))
        torn = chance.randint(1, MAX_TORN_BYTES)
        newest.write_bytes(newest.read_bytes()[:-torn] + chance.choice([b"", bytes(torn), chance.randbytes(torn)]))


def flipped_byte(data: Path, chance: random.Random) -> None:
    """One bit flips in a file of every folder: the label, the catalog, each log and each archive."""
    files = sorted(file for file in data.rglob("*") if file.is_file() and file.stat().st_size)
    for folder in sorted({file.parent for file in files}):
        victim = chance.choice([file for file in files if file.parent == folder])
        content = bytearray(victim.read_bytes())
        content[chance.randrange(len(content))] ^= 1 << chance.randrange(8)
        victim.write_bytes(content)


def flipped_sync(data: Path, chance: random.Random) -> None:
    """One bit flips in every shared file, among what was written and not in the zeros ahead of that."""
    for shared in sorted(data.glob("syncs/*.shared")):
        content = bytearray(shared.read_bytes())
        if written := [place for place, byte in enumerate(content) if byte]:
            content[chance.choice(written)] ^= 1 << chance.randrange(8)
            shared.write_bytes(content)


def lose_syncs(data: Path, pattern: str) -> None:
    for file in data.glob(f"syncs/{pattern}"):
        file.unlink()
