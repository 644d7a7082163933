#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <filesystem>
#include <functional>
#include <future>
#include <vector>

#include "runtime/effects.h"
#include "security/revocation_list.h"

namespace vmesh::node {

// Keeps a process's RevocationList in the file revoked-ids of its data directory. It writes on a
// separate thread after each change, and retries after a failure. `io_context` must not run after
// its destruction. Not thread-safe.
class RevocationStore {
 public:
  using SaveHandler = std::function<void(const std::string& error)>;  // Empty on success.

  // A damaged file is reported and ignored, because the controllers send the list again.
  RevocationStore(boost::asio::io_context& io_context, const std::filesystem::path& data_directory,
                  std::function<void(const Event&)> report_event);

  [[nodiscard]] security::RevocationList& get_list() { return list_; }

  // `listener` gets each id that is added from now on.
  void set_listener(std::function<void(const std::string& id)> listener) {
    listener_ = std::move(listener);
  }

  // Calls `on_saved` once the current list is durable, or its write has failed.
  void save_list(SaveHandler on_saved);

 private:
  void load_list(const std::string& bytes);
  void handle_added_id(const std::string& id);
  void start_write();
  void finish_write(const std::string& error);

  boost::asio::io_context& io_context_;
  const std::filesystem::path path_;
  const std::function<void(const Event&)> report_event_;
  security::RevocationList list_;
  std::function<void(const std::string&)> listener_;
  bool is_loaded_ = false;
  bool needs_write_ = false;
  std::vector<SaveHandler> waiting_handlers_;  // For the next write.
  std::vector<SaveHandler> writing_handlers_;  // For write_.
  boost::asio::steady_timer retry_timer_;
  std::future<void> write_;  // Valid until finish_write.
};

}  // namespace vmesh::node
