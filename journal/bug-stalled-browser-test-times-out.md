# The test of the page's seek in a stalled browser failed under load

`test_page_seeks_if_the_browser_stays_stalled_with_a_full_buffer` failed once in a full run, and in 1 of 8 runs with four at a time on four cores.

**Cause.** The test, not the page. It repeated outages until Chromium stayed stalled, which usually takes four, and all had to fit one timeout of 60 s. Under load, the return to the hold-back after each took 4 to 20 s.
A slow outage also releases over 3 s of media at once, with which Chromium resumes unaided, so that round cannot show the seek.

**Fix.** The test causes one real stall, and holds `readyState` low until the page seeks to the same position. It now also requires playback afterwards. It fails without the page's seek.

**Cost.** The test no longer depends on Chromium's growing audio threshold, so it would not notice a change of that.
