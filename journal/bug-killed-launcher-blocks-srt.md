# Without Landlock, the death of the gateway's launcher blocked SRT

Found by a model that tested the clients. After a SIGKILL of the launcher, the node accepted each handshake and saved nothing, for as long as an encoder retried. Release 0.3.0 has no launcher.

- **Cause:** the confined gateway cannot start a process, and nothing watched its launcher. Each failed caller also postponed the gateway's idle exit.
- **Fix:** each session's supervisor forks a new launcher when the present one exits. With no supervisor left, the gateway exits, and the next datagram starts another. Exiting in every case would end the other channels' sessions.
- **Test:** `ingest/killed_launcher_blocks_srt` failed before. It kills the launcher with and without a session.
- **Cost:** one such death leaves a launcher for each session, until the gateway exits.
