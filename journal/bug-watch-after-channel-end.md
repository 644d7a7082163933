# `vmesh watch` verified nothing after a `channel end`

It was found by a model that tested delivery. It printed no segment, and without `--duration` never ended.

**Cause.** It fetched each reference from `source/N.seg`, although the name was `source.2`, and retried the 404 without a bound. A running watch also ignored the next broadcast, and `--rendition 720p` did not match `720p.2`.

**Fix.** The source's name comes from the join, and `--rendition` ignores suffixes. A playlist that has ended, is shed or has expired leads to a join each second, until the rendition has a new name. A reference that is missing for 10 s gives `source_unavailable`, unless a join names another source.

**Test.** `test_names_of_a_later_broadcast_come_from_the_join` and `test_watch_continues_with_the_next_broadcast`, seen failing with release 0.3.0.

**Cost.** The hash chain is not checked across a change of name.
