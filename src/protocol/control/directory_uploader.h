#pragma once

#include <deque>
#include <vector>

#include "control/controller_selector.h"
#include "control/store.h"
#include "runtime/context.h"

namespace vmesh::control {

// Sends a node's directory, one page at a time, to a store that may lack its changes.
class DirectoryUploader {
 public:
  DirectoryUploader(Context& context, ControllerSelector& controllers)
      : context_(context), controllers_(controllers) {}

  // Starts the upload for `era`, or repeats its unanswered page.
  void continue_upload(StoreEra era);
  // Returns true if `response` completes the upload.
  [[nodiscard]] bool handle_response(const pb::DirectoryUpload& response);
  [[nodiscard]] bool is_running() const { return !pages_.empty(); }

 private:
  struct Page {
    pb::DirectoryUpload upload;
    // Parsed only to be sent: 100,000 at once would stop the core for 0.4 s.
    std::vector<SharedBytes> channels;
  };

  void create_pages(StoreEra era);
  void send_page();

  Context& context_;
  ControllerSelector& controllers_;
  std::deque<Page> pages_;  // Not yet in the store.
};

}  // namespace vmesh::control
