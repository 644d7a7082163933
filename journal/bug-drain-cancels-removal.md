# A drain silently cancels a removal, and `node remove` says that it stays in effect

- **Seen:** `node remove` waits for its whole timeout (default 10 minutes; 30 s in the script), and prints `lifecycle=removing stays in effect`. The node's lifecycle is `drained`, so it is not removed.
- **Promise:** OPS-15, and the command's own message.
- **Trigger:** `node drain ID` or `node drain --cabinet C` covers a node that is being removed. No fault.
- **Cause (from reading):** `set_lifecycle` in `lifecycle.cc` replaces `removing` with `drained`. `change_lifecycle` in `lifecycle_commands.cc` never checks that the requested lifecycle still applies.
- **Frequency:** 2 of 2 runs.
- **Control:** the drain names only the cabinet's other node; the removal finishes (1 of 1).
- **0.3.0:** has it (1 of 1).
- **Rank:** 2.
