#pragma once

#include "probe.h"

namespace vmesh::bench {

// Fetches the parts of the rendition that a Probe follows, and records the hashes of their frames,
// which the checker compares with those of the verified segment. When a part is 300 ms overdue or a
// fetch stalls that long, it moves to a node in another zone.
class PartProbe {
 public:
  PartProbe(const Context& context, const ChannelPlan& channel, const Probe& probe);

 private:
  void send_next_request();
  void handle_playlist(const HttpResponse& response);
  void handle_part(PartId part, Seconds duration, const HttpResponse& response);
  void change_node(const HttpResponse& response);
  [[nodiscard]] Url get_playlist_url() const;

  const Context& context_;
  const ChannelPlan& channel_;
  const Probe& probe_;
  HttpClient client_;
  Timer retry_timer_;
  const NodePlan* node_;
  Stream* stream_ = nullptr;
  std::shared_ptr<const MediaPlaylist> playlist_;
  PartId next_part_;
  Seconds fetched_duration_ = 0;  // Of the parts of segment next_part_.first.
};

}  // namespace vmesh::bench
