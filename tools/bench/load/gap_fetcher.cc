#include "gap_fetcher.h"

#include <fmt/format.h>

namespace vmesh::bench {
namespace {

constexpr Seconds kRequestTimeout = 8;
constexpr Seconds kRetryDelay = 0.25;

}  // namespace

GapFetcher::GapFetcher(const Context& context, const std::string& query, Handler handler)
    : context_(context),
      query_(query),
      handler_(std::move(handler)),
      client_(context.loop, context.plan.source_address),
      timer_(context.loop, [this] { request_candidate(); }) {}

void GapFetcher::add_candidate(Stream& stream, std::int64_t sequence) {
  if (candidates_.empty()) timer_.schedule_after(0);
  candidates_.emplace_back(&stream, sequence);
}

void GapFetcher::request_candidate() {
  const auto [stream, sequence] = candidates_.front();
  const NodePlan& node = context_.select_random_node({});
  Url url{{node.host, node.http_port},
          fmt::format("/live/{}/{}/{}.seg", stream->channel, stream->rendition, sequence),
          query_};
  client_.fetch({.url = std::move(url), .timeout = kRequestTimeout},
                std::bind_front(&GapFetcher::handle_response, this));
}

void GapFetcher::handle_response(HttpResponse& response) {
  const auto [stream, sequence] = candidates_.front();
  const int status = response.status;
  if (status == 200) {
    handler_(*stream, sequence, response);
  } else {
    context_.history.record_failure(kVerificationClient, "segment", *stream, sequence, response);
  }
  // A segment gets `rendition_shed` only if a merge has given its number to a later name.
  const bool is_final = status == 200 || status == 404 || status == 410 ||
                        get_error_code(response) == "rendition_shed";
  candidates_.pop_front();
  if (!is_final) candidates_.emplace_back(stream, sequence);
  if (!candidates_.empty()) timer_.schedule_after(is_final ? 0 : kRetryDelay);
}

}  // namespace vmesh::bench
