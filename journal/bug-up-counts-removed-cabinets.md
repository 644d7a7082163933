# `cluster up` counted removed cabinets

A model's lead, reproduced by another. After `cluster add` and `node remove --cabinet`, it reported four cabinets instead of three.

**Cause.** The count came from the cluster's spec, which keeps removed cabinets so that their names are not reused.

**Fix.** It counts the cabinets of the remaining nodes.

**Test.** A new assertion in `test_cabinet_is_added_and_another_removed_without_loss` failed before.

**Cost.** None.
