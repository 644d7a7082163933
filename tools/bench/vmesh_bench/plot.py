"""Draws the timeline of a run."""

import math
from pathlib import Path

from matplotlib.figure import Figure

from .common import Json
from .timeline import Timeline

# A segment that never arrived is drawn at this delay.
MISSING_DELAY_MS = 1e5


def draw_timeline(timeline: Timeline, seconds: dict[int, Json], path: Path) -> None:
    """`seconds` holds the load totals of each second."""
    figure = Figure(figsize=(11, 8), layout="constrained")
    delay_axes, viewer_axes, rate_axes = figure.subplots(3, sharex=True, height_ratios=[2, 1, 1])
    figure.suptitle(timeline.history.scenario["name"], parse_math=False)

    for name in dict.fromkeys(name for _, name in timeline.renditions):
        renditions = [item for item in timeline.renditions if item[1] == name]
        segments = [item for key in renditions for item in timeline.list_timed_segments(key)]
        delays_ms = [min(max(item.get_delay() * 1e3, 1), MISSING_DELAY_MS) for item in segments]
        delay_axes.plot([item.due_s for item in segments], delays_ms, ".", ms=4, label=name)
    move_times = [move.time_s for move in timeline.moves]
    delay_axes.plot(move_times, [1] * len(move_times), "k|", label="lease moved")
    delay_axes.set(ylabel="segment delay (ms)", yscale="log")

    for key, label in (
        ("viewer_count", "present"),
        ("played_s", "playing"),
        ("stalled_s", "stalled"),
    ):
        viewer_axes.plot(
            list(seconds), [item.get(key, 0) for item in seconds.values()], label=label
        )
    viewer_axes.set(ylabel="viewers")
    rates = [item["segment_bytes"] * 8e-6 for item in seconds.values()]
    rate_axes.plot(list(seconds), rates, label="verified segments")
    rate_axes.set(ylabel="Mbit/s", xlabel="time (s)", xlim=(0, timeline.history.end_s))

    faults = [(fault.onset_s, fault.end_s) for fault in timeline.faults]
    spans = ((faults, "red", "fault"), (timeline.overload.intervals, "orange", "overload"))
    for axes in (delay_axes, viewer_axes, rate_axes):
        for intervals, color, label in spans:
            for index, (start_s, end_s) in enumerate(intervals):
                end_s = timeline.history.end_s if end_s == math.inf else end_s
                is_labelled = index == 0 and axes is delay_axes
                axes.axvspan(start_s, end_s, color=color, alpha=0.15, label=label * is_labelled)
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1))
    figure.savefig(path, dpi=100)
