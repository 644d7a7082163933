# Live fragmented MP4 loses audio if its audio fragments are longer than its video's

- **A user sees:** 52 audio packets (1.1 s of 12 s) are missing. `vmesh publish --input -` exits 0.
- **Promise:** P26, VID-1, and "The tracks of a fragment are interleaved". The open `late_rtmp_audio_becomes_silence` names only RTMP and SRT.
- **Trigger:** video fragments every 2 s and audio fragments every 3 s, in real time. Stock GStreamer 1.22 (`mp4mux streamable=true fragment-duration=3000`, 2 s GOP) lost 51 packets at the same positions; `fragment-duration=1000` did not.
- **Cause (read):** `Mp4Interleaver::awaits_packet` waits for the other track only until the pipe is idle for 100 ms, or 500 ms in all. Silence then replaces the late audio.
- **Frequency:** 2 of 2 runs. **Control:** both tracks every 2 s, holds.
- **0.3.0:** the same. **Rank:** 2.
