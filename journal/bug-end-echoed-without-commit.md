# END was echoed to a publisher of which nothing was saved

## Symptom

Found by a model that followed up earlier testers' leads. A waiting publisher sent 120 frames and `END`, and got the echo. None was saved.

## Cause

`BufferedSession::close_session` always sent `END`.

## Fix

It sends the echo only if every received frame is acknowledged, and otherwise the new error `frames_skipped`, with both counts.

## Tests

`BufferedSessionTest.EndOfAWaitingPublisherIsNotEchoed` failed before.

## Cost and alternatives

Every backup that waited now ends with this error. It is logged, but kept out of `last_refusal`, where it would hide real refusals.
