#!/usr/bin/env python3
"""Joins the time series of a merged bench report with the rows of record-status.py, as CSV on standard output."""

import argparse
import csv
import datetime
import json
import sys

STATUS_COLUMNS = ["degraded", "repair_bodies_per_second", "repair_bytes_per_second"]
REPORT_COLUMNS = ["completed_count", "error_count", "get_p50_ms", "get_p99_ms", "write_p99_ms"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=argparse.FileType(), help="output of certkv bench merge --json")
    parser.add_argument("status", type=argparse.FileType(), help="output of record-status.py")
    arguments = parser.parse_args()
    measurement = json.load(arguments.report)["measurements"][0]
    started_at = datetime.datetime.fromisoformat(measurement["started_at"]).timestamp()
    statuses = {int((float(row["time"]) - started_at) // 1): row for row in csv.DictReader(arguments.status)}

    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["second"] + REPORT_COLUMNS + STATUS_COLUMNS)
    for second, sample in enumerate(measurement["series"]):
        latencies = [sample["get_latency"]["p50_ms"], sample["get_latency"]["p99_ms"], sample["write_latency"]["p99_ms"]]
        status = statuses.get(second, {})
        writer.writerow(
            [second, sample["completed_count"], sample["error_count"]]
            + [round(latency, 1) for latency in latencies]
            + [status.get(column, "") for column in STATUS_COLUMNS]
        )


if __name__ == "__main__":
    main()
