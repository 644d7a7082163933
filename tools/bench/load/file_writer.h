#pragma once

#include <fstream>
#include <mutex>
#include <string>
#include <thread>

namespace vmesh::bench {

// Writes on its own thread, so that a disk which the cluster saturates does not delay the load.
// Thread-safe.
class FileWriter {
 public:
  FileWriter(const std::string& history_path, std::string traffic_path);

  void append_history(std::string_view line);
  // Atomically replaces the traffic file.
  void replace_traffic(std::string content);
  // Writes what is pending. Throws if a write of the history failed.
  void close();

 private:
  void write_pending();

  std::string history_path_;
  std::ofstream history_file_;
  std::string traffic_path_;
  std::mutex mutex_;
  std::string pending_history_;
  std::string pending_traffic_;
  std::jthread thread_;
};

}  // namespace vmesh::bench
