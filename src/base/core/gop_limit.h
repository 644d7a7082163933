#pragma once

namespace vmesh {

// Ingest refuses a longer GOP, since a takeover decodes it again from the replicas' memory.
inline constexpr int kMaxGopSeconds = 20;

}  // namespace vmesh
