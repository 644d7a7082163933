# Matroska with field pictures and B-frames gave misordered pictures

Found by a model that tested clients. `ffmpeg -i clip.ts -c copy clip.mkv` of an interlaced stream was transcoded as `0-1 3 2 4-99`. 0.3.0 did not have it: the derivation of Matroska's decoding times introduced it.

**Cause.** The reorder depth counts frames, and the blocks were fields. Only the code that derives presentation times doubled the depth, and Matroska has those.

**Fix.** `TimestampGenerator` parses the slice header whenever it derives either time.

**Test.** `video/matroska-field-pictures-misordered`, in CI, failed before the fix.

**Cost.** One parsed slice header per picture of Matroska.
