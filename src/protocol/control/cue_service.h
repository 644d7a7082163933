#pragma once

#include <list>
#include <optional>

#include "control/admin_operation.h"
#include "control/cluster_state.h"
#include "control/store_verifier.h"

namespace vmesh::control {

// The body of POST /v1/channels/NAME/cues or /metadata. Throws Error("bad_request").
[[nodiscard]] pb::CueRequest parse_cue_request(std::string_view body);
[[nodiscard]] pb::CueRequest parse_metadata_request(std::string_view body);

// Executes those requests. It asks the channel's replicas for the writer of the frame log, and
// sends it the request, until a writer answers. Only a refusal waits for etcd.
class CueService {
 public:
  CueService(ControllerContext& context, ClusterState& state, const StoreVerifier& verifier)
      : context_(context), state_(state), verifier_(verifier) {}

  void handle_request(ControlRequest request);
  // Takes a status_reply or a cue_reply.
  void handle_message(const NodeId& source, const pb::LogMessage& message);
  void handle_tick();
  // The mirror is being discarded.
  void transfer_requests(CueService& successor);

 private:
  struct Submission {
    AdminOperation operation;
    pb::CueRequest request;
    MonotonicTime round_time;  // When the replicas were last asked anew.
    bool is_round_sent = false;
    bool was_sent = false;
  };

  // Returns nothing while the request is unfinished.
  [[nodiscard]] std::optional<AdminReply> advance_submission(Submission& submission);
  [[nodiscard]] std::optional<AdminReply> find_refusal(const Submission& submission) const;
  [[nodiscard]] std::optional<AdminReply> send_to_writer(Submission& submission,
                                                         const pb::ChannelConfig& config);
  // Returns true if it has sent `reply`.
  bool try_respond(const Submission& submission, std::optional<AdminReply> reply);

  ControllerContext& context_;
  ClusterState& state_;
  const StoreVerifier& verifier_;
  std::list<Submission> submissions_;
};

}  // namespace vmesh::control
