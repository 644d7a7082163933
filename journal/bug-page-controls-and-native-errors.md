# The page's rewind button moved, and native errors named the wrong cause

It was found by a model that tested the page in Chromium. **Back 30 s** moved 51 px after a click. Without Media Source Extensions, an unknown or off-air channel read "This browser cannot play the channel".

**Cause.** The status, whose width varies, preceded the buttons. A native player's error has no HTTP status.

**Fix.** The status follows the buttons. After a native error, the page fetches the join and a playlist, reports their state, and tries again in 1 to 3 s.

**Test.** `test_page_with_a_native_player_names_the_state_of_the_channel`, seen failing before the fix. `test_page_follows_broadcasts_without_an_ended_event` checks the button's position; before the fix it failed earlier, for its other cause.

**Cost.** None.
