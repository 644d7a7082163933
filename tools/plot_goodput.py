"""Plots goodput against offered load, from runs of vmesh-bench with surges of different sizes.

Usage: plot_goodput.py OUTPUT.svg LABEL=RUN_DIRECTORY...
"""

import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

WINDOW_S = 10


def measure_run(directory: Path) -> tuple[int, float, float]:
    """Return the surge's size, the viewers that play at the end of it, and the rebuffering."""
    surge = json.loads((directory / "scenario.json").read_text())["surges"][0]
    end_s = surge["at_s"] + surge["ramp_s"] + surge["hold_s"]
    played_s = 0.0
    for path in (directory / "history").iterdir():
        for record in map(json.loads, path.read_text().splitlines()):
            if record["type"] == "interval" and end_s - WINDOW_S < round(record["time_s"]) <= end_s:
                played_s += sum(group["played_s"] for group in record["groups"].values())
    report = json.loads((directory / "report.json").read_text())
    return surge["add"], played_s / WINDOW_S, report["measured"]["max_rebuffer_pct"]


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    runs: dict[str, dict[int, list[list[float]]]] = defaultdict(lambda: defaultdict(list))
    for argument in sys.argv[2:]:
        label, _, directory = argument.partition("=")
        offered_count, *values = measure_run(Path(directory))
        runs[label][offered_count].append(values)
        print(f"{label}\t{offered_count}\t{values[0]:.0f}\t{values[1]:.2f}%")

    figure = Figure(figsize=(8, 3), layout="constrained")
    for index, title in enumerate(("viewers playing", "rebuffering (%)")):
        axes = figure.add_subplot(1, 2, index + 1, xlabel="viewers offered", ylabel=title)
        for label, results in runs.items():
            series = {count: [item[index] for item in results[count]] for count in sorted(results)}
            medians = [statistics.median(values) for values in series.values()]
            color = axes.plot(list(series), medians, label=label)[0].get_color()
            for count, values in series.items():
                axes.plot([count] * len(values), values, ".", color=color)
        axes.set_ylim(bottom=0)
        axes.legend()
    matplotlib.rcParams["svg.fonttype"] = "none"
    figure.savefig(sys.argv[1], metadata={"Date": None})


if __name__ == "__main__":
    main()
