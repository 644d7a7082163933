# Off air, video.js reloaded a playlist with parts up to 170 times a second

Found by a model that tested the clients, after about one in three sessions whose last part lasts 1 ms. 0.3.0 has it.

**Cause.** By its source, video.js merges each playlist into the previous one, and keeps the open segment's parts if the new playlist has only a preload hint.
It then asks again for a part that is already listed, gets the answer at once, and waits only for the last part's duration.

**Fix.** A node holds such a reload for 100 to 300 ms if the playlist's last part is shorter than 100 ms, and nothing was listed for a part target before the request. Any new part ends the wait.
A longer listed duration was rejected, because the parts would no longer add up to their segment.

**Tests.** `PartDeliveryTest.DelaysReloadOfAShortFinalPartOnlyOffAir` and `tests/bugs/video/video-js-polls-off-air-channel.py` failed before the fix. The script now measures 2 to 4 requests a second.

**Cost.** Another player that asks for that segment's parts over 340 ms late also waits once.
