# After `channel recover`, retained segments keep one copy, and "Replace a disk" loses them

- **Seen:** 125 s after a recovery, the survivor has 9 segment files and the other replicas have none. Every `/readyz` is 200, and `channel show` lists no problem. After the survivor's disk is replaced by the runbook, the segments answer 503 within their retention, and no node has a file.
- **Promise:** the runbook's "wait until `/readyz` is 200 and `channel show` lists no problem: the node then has every retained segment" and "The survivor's segments stay available"; OPS-19, P19. P3 itself excludes the earlier loss of two disks.
- **Trigger:** two replicas lose their disks, `channel recover`, and then the third disk is replaced within the retention period.
- **Cause (from reading):** `create_recovery_record` in `admin_service.cc` gives the archive only retiring replicas, so no node copies its segments. No problem is reported for the single copy.
- **Frequency:** 2 of 2 runs, and once more with a wait of 30 s. The script takes about 150 s, because it waits out P19's 120 s.
- **Control:** the same three disks are replaced one at a time, without a recovery; every segment is served (1 of 1).
- **0.3.0:** not run.
- **Rank:** 1 (lost data), but only after the loss of two disks.
- A fix that only reports a problem makes the script exit 2 in `wait_until_healthy`.
