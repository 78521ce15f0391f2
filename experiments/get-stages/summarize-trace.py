#!/usr/bin/env python3
"""Usage: summarize-trace.py TRACE. Lists where the goroutines of a Go execution trace ran or waited for over 1 ms at a time."""
import re
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator

EVENT = re.compile(r'G=(-?\d+) (\w+) Time=(\d+)(?: GoID=(\d+) \w+->(\w+) Reason="(.*)")?')
PLUMBING = re.compile(r"runtime\.(?!gc)|sync\.|syscall\.|unix\.|poll\.|os\.|iter\.|.*(workerPool|WorkerPool|goroutineTask|gowrap|-fm|runFunctions|WorkFunc)")


def read_events(path: str) -> Iterator[tuple[str, list[str]]]:
    """Yields the first line of each event, and the functions of its stack."""
    header, stack, is_stack = "", [], False
    for line in subprocess.Popen(["go", "tool", "trace", "-d=parsed", path], stdout=subprocess.PIPE, text=True).stdout or []:
        if line[0] == "M":
            yield header, stack
            header, stack, is_stack = line, [], False
        elif line.startswith(("Stack=", "Transition")):
            is_stack = line[0] == "S"
        elif is_stack and line[0] == "\t" and line[1] != "\t":
            function = re.sub(r"\[.*\]", "", line.split(" @")[0].strip()).split("/")[-1]
            if not PLUMBING.match(function):
                stack.append(function.split(".", 1)[-1].replace("(*", "").replace(")", ""))


def main() -> None:
    states, range_starts, roots, durations = {}, {}, defaultdict(Counter), defaultdict(list)
    for header, stack in read_events(sys.argv[1]):
        if not (match := EVENT.search(header)):
            continue
        current, kind, nanoseconds, changed, state, reason = match.groups()
        now_ms = int(nanoseconds) / 1e6
        roots[current].update(stack[-1:])
        if kind.startswith("Range"):
            name = header.split('"')[1]
            key = name, "" if "phase" in name else current
            if kind == "RangeEnd" and key in range_starts:
                durations["range", name].append(now_ms - range_starts[key])
            range_starts[key] = now_ms
        if changed in states:
            previous, since_ms, previous_reason, label = states[changed]
            if previous in ("Running", "Runnable"):
                durations[previous, changed].append(now_ms - since_ms)
            elif previous == "Syscall" or previous_reason == "sync":
                durations[previous, label].append(now_ms - since_ms)
        if changed:
            states[changed] = state, now_ms, reason, "<".join(stack[:2])
    merged = defaultdict(list)
    for (state, label), values in durations.items():
        merged[state, ",".join(name for name, _ in roots[label].most_common(1)) if label.isdigit() else label] += values
    long_values = {key: [value for value in values if 1 < value < 500] for key, values in merged.items()}
    for key, values in sorted(long_values.items(), key=lambda entry: -sum(entry[1]))[:14]:
        print(f"{key[0]} total={sum(merged[key]):.0f} long={len(values)}:{sum(values):.0f} max={max(values, default=0):.0f} {key[1][:70]}")


if __name__ == "__main__":
    main()
