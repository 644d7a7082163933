#pragma once

#include <filesystem>

namespace vmesh::cli {

// Publishes generated video to the local cluster in `directory`, and serves its dashboard. Returns
// after Ctrl-C. Throws Error if the broadcast fails.
void run_video_demo(const std::filesystem::path& directory);

}  // namespace vmesh::cli
