# `node remove --cabinet` stopped an etcd member that the quorum needed

Found by a model that tested the operator's tools.

**How it showed.** Another member died while the removal waited. The command succeeded, stopped its member, and left one of three.

**Cause.** The check ran only before the wait.

**Fix.** It runs again before the command stops anything or reports success. A member that dies after the controller's last poll is still missed, as is one that dies a moment after the command.

**Test.** `tests/bugs/storage/remove-cabinet-breaks-etcd-quorum.py`.

**Cost.** One more request.
