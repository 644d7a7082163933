#pragma once

#include <boost/asio/thread_pool.hpp>
#include <filesystem>

#include "destination/destination.h"

namespace vmesh::destination {

// Each object is a file, and its version is the digest of its bytes. Any number of processes may
// share the directory. They take no lock, so one that is paused blocks no other.
class FileDestination : public Destination {
 public:
  // Creates `directory` if it is missing. Throws FileError.
  FileDestination(boost::asio::io_context& io_context, std::filesystem::path directory);

  void execute_request(recording::StorageRequest request, Callback callback) override;

 private:
  [[nodiscard]] recording::StorageResponse run_request(
      const recording::StorageRequest& request) const;
  [[nodiscard]] recording::StorageResponse write_object(
      const recording::StorageRequest& request) const;
  // Deletes the other temporary files of the same key, so that their writers fail.
  void fence_writers(const std::filesystem::path& temporary_path) const;

  boost::asio::io_context& io_context_;
  std::filesystem::path directory_;
  std::filesystem::path temporary_directory_;
  boost::asio::thread_pool threads_;
};

}  // namespace vmesh::destination
