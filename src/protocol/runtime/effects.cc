#include "runtime/effects.h"

#include <utility>

#include "proto/control.pb.h"

namespace vmesh {

void SaveDirectory::append_channels() {
  constexpr int kMaxChunkEntryCount = 256;
  // Chunks stay in the cache, and reuse their strings.
  pb::DirectorySnapshot chunk;
  for (const SharedBytes& bytes : std::exchange(channels, {})) {
    chunk.mutable_entries()->add_channels(*bytes);
    if (chunk.entries().channels_size() < kMaxChunkEntryCount) continue;
    chunk.AppendToString(&snapshot);
    chunk.mutable_entries()->Clear();
  }
  chunk.AppendToString(&snapshot);
}

}  // namespace vmesh
