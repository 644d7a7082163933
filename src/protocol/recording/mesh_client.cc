#include "recording/mesh_client.h"

#include <fmt/core.h>

#include "core/digest.h"
#include "delivery/serving/responses.h"

namespace vmesh::recording {

void MeshClient::send_request(ViewerRequest request, RecorderContext::MediaCallback callback) {
  request.channel = channel_;
  request.recorder_token = access_.token;
  const bool has_digest = request.kind != ViewerRequest::Kind::kCatalog;
  const NodeAddress& node = access_.nodes[node_index_ % access_.nodes.size()];
  context_.fetch_media(
      {node, std::move(request)}, [this, has_digest, index = node_index_, host = node.host,
                                   callback = std::move(callback)](ViewerResponse response) {
        if (response.status == delivery::kStatusOk && has_digest &&
            response.etag != encode_hex(compute_digest(*response.body))) {
          response = {.body = std::make_shared<const std::string>("the body has another digest")};
        }
        if (response.status != delivery::kStatusOk && response.status != delivery::kStatusGone) {
          if (node_index_ == index) ++node_index_;
          context_.report_failure(
              "node_failed", channel_,
              fmt::format("host={}, status={}: {:.300}", host, response.status, *response.body));
        }
        callback(response);
      });
}

}  // namespace vmesh::recording
