#include "host/revocation_store.h"

#include <boost/asio/post.hpp>
#include <sstream>

#include "core/error.h"
#include "core/time.h"
#include "security/certificates.h"
#include "storage/file.h"
#include "storage/file_format.h"

namespace vmesh::node {
namespace {

constexpr std::string_view kMagic = "VMESHREV";
constexpr Duration kRetryInterval = 5s;

// Returns the error, or an empty string.
std::string write_file(const std::filesystem::path& path, const std::string& lines) {
  try {
    security::replace_file(path, storage::encode_file_header(kMagic, lines), {});
    return {};
  } catch (const std::exception& error) {
    return error.what();
  }
}

}  // namespace

RevocationStore::RevocationStore(boost::asio::io_context& io_context,
                                 const std::filesystem::path& data_directory,
                                 std::function<void(const Event&)> report_event)
    : io_context_(io_context),
      path_(data_directory / "revoked-ids"),
      report_event_(std::move(report_event)),
      list_(std::bind_front(&RevocationStore::handle_added_id, this)),
      retry_timer_(io_context) {
  if (const auto bytes = storage::read_optional_file(path_)) load_list(*bytes);
  is_loaded_ = true;
}

void RevocationStore::load_list(const std::string& bytes) {
  try {
    std::istringstream lines(std::string(storage::decode_file_header(kMagic, bytes).payload));
    for (std::string id; std::getline(lines, id);) list_.add_id(id);
  } catch (const Error& error) {
    report_event_(
        {.severity = Severity::kWarning, .name = "revocations_discarded", .detail = error.what()});
  }
}

void RevocationStore::handle_added_id(const std::string& id) {
  if (!is_loaded_) return;
  if (listener_) listener_(id);
  report_event_(
      {.severity = Severity::kWarning, .name = "credentials_revoked", .detail = "id=" + id});
  needs_write_ = true;
  start_write();
}

void RevocationStore::save_list(SaveHandler on_saved) {
  waiting_handlers_.push_back(std::move(on_saved));
  needs_write_ = true;
  start_write();
}

void RevocationStore::start_write() {
  if (write_.valid() || !std::exchange(needs_write_, false)) return;
  writing_handlers_ = std::exchange(waiting_handlers_, {});
  std::string lines;
  for (const std::string& id : list_.get_ids()) lines += id + "\n";
  write_ = std::async(std::launch::async, [this, lines = std::move(lines)] {
    boost::asio::post(io_context_,
                      [this, error = write_file(path_, lines)] { finish_write(error); });
  });
}

void RevocationStore::finish_write(const std::string& error) {
  write_.get();
  for (const SaveHandler& handler : std::exchange(writing_handlers_, {})) handler(error);
  start_write();
  if (error.empty()) return;
  report_event_({.severity = Severity::kWarning, .name = "revocations_not_saved", .detail = error});
  retry_timer_.expires_after(kRetryInterval);
  retry_timer_.async_wait([this](boost::system::error_code timer_error) {
    if (!timer_error) save_list([](const std::string&) {});
  });
}

}  // namespace vmesh::node
