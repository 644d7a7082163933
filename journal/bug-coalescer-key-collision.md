# A valid playlist request got another viewer's 400

It was found by a model that tested the network. `_HLS_msn=3472328296227680626` shared a core request with `rewind=1&from=1000000`.

**Cause.** The key had the sequence as 8 raw bytes without a tag, and they spelled `r1000000`. The part index and `relative=1` also shared a tag.

**Fix.** Each field has its own tag.

**Test.** `RequestCoalescerTest.SeparatesSequenceFromOtherParameters`, seen failing before the fix.

**Cost.** None.
