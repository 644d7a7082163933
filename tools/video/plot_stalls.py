#!/usr/bin/python3
"""Plots stalls against hold-back, from the output of measure_playback.py for "page=SECONDS"."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as pyplot


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+")
    parser.add_argument("--out", type=Path, default="docs/stalls.svg")
    options = parser.parse_args()
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "vmesh"})
    figure, axes = pyplot.subplots(figsize=(6.4, 3.2), layout="constrained")
    for path in options.results:
        rows = [json.loads(line) for line in path.read_text().splitlines() if '"page=' in line]
        hold_backs = [float(row["player"].partition("=")[2]) for row in rows]
        extra_s = sum(row["delay_s"] - value for row, value in zip(rows, hold_backs)) / len(rows)
        axes.plot(hold_backs, [row["stalled_loss_count"] for row in rows], marker="o",
                  label=f"{rows[0]['network']} (glass to glass: hold-back + {extra_s:.2f} s)")
        loss_count = rows[0]["loss_count"]
        axes.set(ylim=(-1, loss_count + 1), yticks=range(0, loss_count + 1, 5),
                 ylabel=f"Losses with a stall, of {loss_count}")
    axes.set_xlabel("Hold-back of the player page (s)")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(options.out, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
