# Another cluster's backup adds its entries

**Open.** A model found it by reading, and another reproduced it. `operator/foreign-backup-adds-entries` is the expected failure.

`cluster restore` replaces nothing from such a backup, but adds the channels and nodes that the cluster lacks. By reading, it also applies the backup's revocations, which are permanent.

A cluster that was rebuilt after the loss of every disk shares no id with its own backup, may have a new authority, and may have new channels. It must accept that backup, and cannot tell it from a foreign one.

Left to try: record the authority in the backup, and require a confirming option if it differs and the cluster has channels.
