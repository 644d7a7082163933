#!/usr/bin/python3
"""RTMP-1: a file that was sent without -re must be saved whole, although an SRT caller follows.

In the control, the caller connects after the file's session has ended.
"""

from harness import run_reproduction
from waiting_srt_caller_loses_frames import FILE_SECONDS, FPS, count_saved_pictures


def reproduce(cluster, is_control):
    count = count_saved_pictures(cluster, is_control)[0]
    return count == FILE_SECONDS * FPS, f"{FILE_SECONDS * FPS} pictures of the file", count


run_reproduction(reproduce)
