#!/usr/bin/env python3
"""Plots the output of join-series.py as SVG on standard output."""

import argparse
import csv
import html
import math

WIDTH, LEFT, RIGHT, TOP, PANEL_HEIGHT, PANEL_GAP = 820, 70, 20, 75, 105, 38
COLORS = ["#1f6fb2", "#c8501e", "#3a8a4a"]
PANELS = [
    ("latency, ms", ["get_p50_ms", "get_p99_ms", "write_p99_ms"]),
    ("requests per second", ["completed_count", "error_count"]),
    ("placement groups", ["degraded"]),
    ("repair", ["repair_bodies_per_second"]),
]


def round_up(value):
    """Returns the smallest of 1, 2, 4, 6 or 8 times a power of ten that is at least value."""
    magnitude = 10 ** math.floor(math.log10(max(value, 1)))
    return next(factor * magnitude for factor in (1, 2, 4, 6, 8, 10) if factor * magnitude >= value)


def draw_text(x, y, text, anchor="start", color="#222"):
    print(f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{color}">{html.escape(text)}</text>')


def draw_line(points, color, dashes="none"):
    encoded = " ".join(f"{x:.0f},{y:.1f}" for x, y in points)
    print(f'<polyline points="{encoded}" fill="none" stroke="{color}" stroke-width="1.3" stroke-dasharray="{dashes}"/>')


def draw_panel(rows, title, columns, top, convert_second):
    series = [[(float(row["second"]), float(row[column])) for row in rows if row[column]] for column in columns]
    limit = round_up(max(value for points in series for _, value in points))

    def convert_value(value):
        return top + PANEL_HEIGHT * (1 - value / limit)

    for value in (0, limit / 2, limit):
        draw_line([(LEFT, convert_value(value)), (WIDTH - RIGHT, convert_value(value))], "#ddd")
        draw_text(LEFT - 6, convert_value(value) + 4, f"{value:,.0f}", "end")
    draw_text(LEFT, top - 8, title)
    for index, (column, points) in enumerate(zip(columns, series)):
        draw_line([(convert_second(second), convert_value(value)) for second, value in points], COLORS[index])
        draw_text(WIDTH - RIGHT - 125 * (len(columns) - 1 - index), top - 8, column, "end", COLORS[index])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("series", type=argparse.FileType(), help="output of join-series.py")
    parser.add_argument("title")
    parser.add_argument("events", nargs="*", metavar="SECOND:LABEL", help="events to mark")
    arguments = parser.parse_args()
    rows = list(csv.DictReader(arguments.series))
    bottom = TOP + len(PANELS) * (PANEL_HEIGHT + PANEL_GAP) - PANEL_GAP

    def convert_second(second):
        return LEFT + (WIDTH - LEFT - RIGHT) * second / len(rows)

    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {bottom + 45}" font-family="sans-serif" font-size="12">')
    print('<rect width="100%" height="100%" fill="#fff"/>')
    draw_text(WIDTH / 2, 18, arguments.title, "middle")
    for index, (title, columns) in enumerate(PANELS):
        draw_panel(rows, title, columns, TOP + index * (PANEL_HEIGHT + PANEL_GAP), convert_second)
    for second in range(0, len(rows) + 1, round_up(len(rows) / 12)):
        draw_text(convert_second(second), bottom + 17, str(second), "middle")
    draw_text(WIDTH / 2, bottom + 36, "seconds", "middle")
    for event in arguments.events:
        second, label = event.split(":", 1)
        x = convert_second(float(second))
        draw_line([(x, 46), (x, bottom)], "#888", "3 3")
        draw_text(x, 42, label, "middle")
    print("</svg>")


if __name__ == "__main__":
    main()
