# `vmesh publish` refused a playlist file with a false reason

Found by a model that tested the clients. A valid `.m3u8` gave "Invalid data found", and `.mpd` and `.ffconcat` gave "Operation not permitted". 0.3.0 read all three.

## Cause

The [confined demultiplexer](bug-media-processes-unconfined.md) cannot open the files that a playlist names.

## Fix

The refusal stays, and the changelog lists it. The message now names the cause, and the ffmpeg command that pipes the playlist.

Letting the demultiplexer of a playlist read files was rejected: it could again read its user's keys, which can be in the playlist's own directory. Listing the files first would parse the input unconfined.

## Tests

`video/publish-refuses-playlist-files` failed before. `IrregularInputTest.PlaylistIsRefusedWithItsCause` covers the three formats.
