# A revoked controller still answered commands

Found by a model that tested the network and credentials.

**How it showed.** After `credentials revoke c1-controller`, `cluster status` showed every healthy node as down, and a backup
lacked a later revocation. The revoked controller was first in the address list.

**Cause.** Servers checked their clients against the list, but a command has no list, and took the first answer.

**Options.**

| Option | Result |
| --- | --- |
| The controller refuses once its own id is in its list | Kept, since it also protects `curl`. Alone it fails for a controller that was off during the revocation, as no peer talks to it again, and for a stolen key |
| A list in the administrator's credentials directory | Rejected: that directory may be read-only, and a second administrator's would be empty |
| The command asks several controllers for their lists | Kept |

**Fix.** Before its first request, and every 10 s, a command asks all listed controllers for their lists, and waits for a majority, at
most three, or 2 s. It sends nothing to an id in their union. At first that [believed a revoked controller's list](bug-revoked-controller-list-blocks-commands.md) too.

**Remains.** A command that reaches only the holder of a stolen controller key has nobody to learn the revocation from.

**Tests.** `AdminClientTest.SkipsARevokedControllerThatDeniesItsRevocation`, `test_revoked_controller_refuses_admin_requests`.

**Cost.** One more TLS connection to each listed controller per command, in parallel. If most of them are silent, a command takes 2 s longer.
