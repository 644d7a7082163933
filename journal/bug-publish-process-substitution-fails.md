# `vmesh publish --input <(COMMAND)` said that its input did not exist

Found by a model that tested clients; 0.3.0 has it too.

**Cause.** The shell passes `/dev/fd/63`. The demultiplexer is a child that inherits no such descriptor, and opened the path itself.

**Fix.** `publish` resolves the links in the directory of an absolute path, so the child opens `/proc/PID/fd/63` of its parent.

**Test.** `video/publish-process-substitution-fails`, in CI, failed before the fix.

**Cost.** An error names the resolved path.

**Rejected.** Passing the file as standard input would lose `--loop`, and the name in errors.
