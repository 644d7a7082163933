# A packet that ended the worker for good gave black pictures

It came from the README's known issues. With SIGPROF sent to a worker, as its CPU limit does, transcoded renditions showed `0-129 black 180-299`.

## Cause

The picture to repeat died with the worker, and the new one decoded nothing until the next keyframe.

## Fix

The failure is first recorded in the checkpoint, and one more replay decodes the GOP only up to the last drawn picture. The packet that failed is later, so no decoder sees it again. That picture then repeats.

## Tests

`video/cpu-limit-gives-black-pictures` failed before. `SharedWorkerTest.PacketThatEndsTheWorkerRepeatsThePreviousPicture` also covers two crashes, and a takeover. Both use signals: no input that crashes libavcodec is known.

## Cost, alternatives and what remains

One more replay. The picture stays until the first keyframe at least 1 s later, as the black one did. It is black if the session has no earlier picture, or if a worker is replaced when the
replayed GOP has none, as after a packet that the decoder rejects.

Omitting only the failed packet was rejected by reading. Renditions share a process and replays have frame threads, so the failure often shows at another packet; omitting an intact reference would corrupt later pictures.
