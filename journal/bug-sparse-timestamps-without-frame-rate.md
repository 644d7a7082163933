# Sparse MPEG-TS timestamps misorder pictures if the SPS has no frame rate

- **A user sees:** transcoded renditions show frames `0-7 12-13 8 14 9 15 ...` throughout. `vmesh publish` exits 0.
- **Promise:** P26, VID-8. This is `sparse-timestamps-misorder-bframes` by another route.
- **Trigger:** 60 fps with B-frames, a timestamp every 0.2 s, and no `timing_info` (optional) in the SPS. The script edits ffmpeg's output to get this.
- **Cause (read):** `get_duration` in `timestamp_generator.cc` assumes 1/30 s, and never learns the rate from the timestamps that are present. Derived times pass the next real one. In `vmesh-media demux` alone, 25 fps field pictures are misordered too.
- **Frequency:** 2 of 2 runs. **Control:** with `timing_info`, holds.
- **0.3.0:** fails too. **Rank:** 2.
