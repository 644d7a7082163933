#pragma once

#include <deque>
#include <functional>

#include "context.h"

namespace vmesh::bench {

// Requests, one at a time, the segments that a probe may have skipped when it followed its
// rendition to a new name. Viewers may have received them, so each must be verified.
class GapFetcher {
 public:
  using Handler = std::function<void(Stream&, std::int64_t sequence, HttpResponse&)>;

  // `handler` receives each segment that exists. `query` must outlive this object.
  GapFetcher(const Context& context, const std::string& query, Handler handler);

  void add_candidate(Stream& stream, std::int64_t sequence);
  [[nodiscard]] bool is_idle() const { return candidates_.empty(); }

 private:
  void request_candidate();
  void handle_response(HttpResponse& response);

  const Context& context_;
  const std::string& query_;
  Handler handler_;
  HttpClient client_;
  Timer timer_;
  std::deque<std::pair<Stream*, std::int64_t>> candidates_;
};

}  // namespace vmesh::bench
