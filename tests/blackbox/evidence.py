"""Prints each pause of a second or more, with the machines' stalls and the logs around it."""

import argparse
import json
import re
from datetime import datetime, timezone
from pathlib import Path

import record

MARGIN_S = 0.3
STAMP = re.compile(r"\d{4}-\d\d-\d\d[ T]\d\d:\d\d:\d\d\.\d+")


def clock(unix_time):
    return datetime.fromtimestamp(unix_time, timezone.utc).strftime("%H:%M:%S.%f")[:-3]


def happenings(folder):
    """The logs' times are taken as UTC."""
    for path in [*folder.rglob("machine-*.jsonl"), *folder.rglob("marks.jsonl")]:
        for line in record.read(path):
            if line["event"] != "expect":
                yield line.pop("t"), f"{path.stem}: {json.dumps(line)}"
    for path in folder.rglob("*.log"):
        for line in path.read_text(errors="replace").splitlines():
            if stamp := STAMP.search(line):
                when = datetime.fromisoformat(stamp[0]).replace(tzinfo=timezone.utc)
                yield when.timestamp(), f"{path.stem}: {line[stamp.end() :].lstrip('] ')}"


def trace(folder):
    everything = sorted(happenings(folder))
    for path in folder.rglob("verdict.json"):
        for pause in json.loads(path.read_text())["pauses"]:
            start, end = pause["start"], pause["start"] + pause["seconds"]
            heading = "== {workload} waited {seconds} s from {when} in '{phase}', which allows {limit} s"
            yield heading.format(when=clock(start), **pause)
            yield from (
                f"{clock(when)} {text[:240]}"
                for when, text in everything
                if start - MARGIN_S <= when <= end + MARGIN_S
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="searched for verdicts, logs and machines' records")
    print("\n".join(trace(parser.parse_args().folder)))
