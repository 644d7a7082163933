# Two parsers of untrusted input were unconfined

Known from the documentation (K14), and reproduced by the model that fixed it: the SRT gateway on a kernel without Landlock, and the demultiplexer of `publish --input FILE`.

**Cause.** The seccomp filter forbids `open` and `exec`. The gateway starts programs, and libavformat opened the file by its path, again for each loop.

**Fix.** The demultiplexer opens the file, confines itself, and gives libavformat the descriptor. Without Landlock, the gateway first forks a launcher that can only start demultiplexers, and then loads a filter that permits sockets.

**Test.** `ingest/media_processes_unconfined` failed before for both processes.

**Cost.** An input that names other files, such as a playlist, must be piped through ffmpeg. Without Landlock, a gateway and each of its publishers have one more process.

**Mistakes on the way.** The first filter lacked `dup`, so the gateway aborted at its first publisher.
The first version was reverted together with the [revocations at etcd](bug-revoked-controller-writes-etcd.md), because at least four cluster tests failed under each sanitizer, and the filter was the suspect.
That did not reproduce: with the same confinement, the broadcasting tests pass under both sanitizers. Four tests failed in the release build too, because of the revocations' files.
