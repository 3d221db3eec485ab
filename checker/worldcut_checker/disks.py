"""Changes the data directories of nodes that are dead or paused."""

import os
import shutil
from pathlib import Path
from random import Random

from .history import Json

# With fault hooks enabled, a node records here how much of a file it has synced.
SYNCED_LENGTH_ATTRIBUTE = "user.worldcut.synced_length"
# And here the offset and the old bytes of the first sector of its unsynced overwrites.
OLD_SECTOR_ATTRIBUTE = "user.worldcut.old_sector"


def list_files(nodes: list[Json]) -> list[Path]:
    paths = (path for node in nodes for path in Path(node["data_directory"]).rglob("*"))
    return sorted(path for path in paths if path.is_file())


def copy_disks(nodes: list[Json], directory: Path) -> None:
    for node in nodes:
        shutil.rmtree(directory / node["name"], ignore_errors=True)
        shutil.copytree(node["data_directory"], directory / node["name"])


def replace_disks(nodes: list[Json], directory: Path) -> None:
    """Puts back what `copy_disks` has copied to `directory`."""
    for node in nodes:
        shutil.rmtree(node["data_directory"])
        shutil.move(directory / node["name"], node["data_directory"])


def wipe_disks(nodes: list[Json]) -> None:
    for node in nodes:
        shutil.rmtree(node["data_directory"])
        Path(node["data_directory"]).mkdir()


def corrupt_disks(nodes: list[Json], random: Random) -> None:
    """Flips bits in every file, and truncates or deletes some files."""
    for path in list_files(nodes):
        if not (content := bytearray(path.read_bytes())):
            continue
        for _ in range(random.randint(1, 20)):
            content[random.randrange(len(content))] ^= 1 << random.randrange(8)
        if random.random() < 0.2:
            del content[random.randrange(len(content)) :]
        path.write_bytes(content)
        if random.random() < 0.1:
            path.unlink()


def discard_unsynced(nodes: list[Json], random: Random) -> int:
    """Drops unsynced tails, or their ends, and undoes overwrites. Returns the number of bytes."""
    dropped_count = 0
    for path in list_files(nodes):
        if OLD_SECTOR_ATTRIBUTE in os.listxattr(path):
            value = os.getxattr(path, OLD_SECTOR_ATTRIBUTE)
            with path.open("r+b") as file:
                file.seek(int.from_bytes(value[:8], "little"))
                dropped_count += file.write(value[8:])
            os.removexattr(path, OLD_SECTOR_ATTRIBUTE)
        if SYNCED_LENGTH_ATTRIBUTE in os.listxattr(path):
            length = path.stat().st_size
            synced_length = int.from_bytes(os.getxattr(path, SYNCED_LENGTH_ATTRIBUTE), "little")
            if synced_length < length:
                kept_length = random.choice(
                    [synced_length, random.randrange(synced_length, length)]
                )
                os.truncate(path, kept_length)
                dropped_count += length - kept_length
    return dropped_count
