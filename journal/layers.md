# Four layers

## Problem

One globbed library held twenty directories, so nothing noticed an include in the wrong direction. Moving the files showed more
than the four known ones: `ingest/hello.cc` read the system's entropy, `control/` mixed the controller's state machines with
child processes and the etcd client, and `codec/` mixed media formats with threads.

## Options

**Includes that name the layer** (`protocol/log/writer.h`), with one include root. The build then cannot enforce anything, since every
header is reachable; only a link error shows a wrong use, and not for inline code.

**One include root per layer** (chosen). A target exports its own directory, and links the layer below. `protocol` cannot even
find `net/…`. Most includes kept their text, so the step was almost only renames, which other work could be rebased over.

## Distinct id types

`Epoch`, `LogIndex` and `Sequence` travel in protobuf fields, whose getters return integers. An opaque type would need a wrapper at
every getter, setter and `+ 1`. `Ordinal<Kind>` converts to and from an integer, and deletes conversions and comparisons between
kinds. That took 30 edits, all in `std::max`, `?:` and serialization, and found no existing mix-up. It does not catch a raw field of the
wrong kind, such as `Epoch epoch = record.index()`.

One trap: `std::numeric_limits<LogIndex>::max()` compiled and returned 0, until the template was specialized.
