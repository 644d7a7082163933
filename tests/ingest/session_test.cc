#include <gmock/gmock.h>

#include "core/digest.h"
#include "core/stream_key.h"
#include "support/media_frames.h"
#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kStreamKey = "00112233445566778899aabbccddeeff";

class SessionTest : public testing::Test, public ScriptedCluster {
 protected:
  void SetUp() override {
    config.mutable_renditions(0)->add_candidates("x");
    start_cluster();
  }

  void publish_frames(int frame_count) {
    send_hello("d");
    send_frames(frame_count);
  }

  // Sends a valid HELLO in which `replacement` stands for `text`. Returns the reply.
  std::string send_modified_hello(const std::string& text, const std::string& replacement) {
    std::string hello = create_hello(1, 1);
    send_hello("d", hello.replace(hello.find(text), text.size(), replacement));
    return describe_last_reply();
  }

  // Sends a HELLO with the key "other", and answers the node's lookup with `config`.
  std::string send_hello_with_other_key() {
    pb::Message reply;
    pb::LookupResponse& response = *reply.mutable_control()->mutable_lookup_response();
    drop_filter = [&](const NodeId& /*source*/, const SendMessage& send) {
      const pb::ControlMessage& control = send.message.control();
      if (control.has_lookup_request()) response.set_token(control.lookup_request().token());
      return false;
    };
    EXPECT_EQ(send_modified_hello("\"key\"", "\"other\""), "none");
    drop_filter = nullptr;
    response.set_name(config.name());
    *response.mutable_entries()->add_channels() = config;
    deliver_input("d", PeerMessage{"controller", reply});
    return describe_last_reply();
  }

  std::string get_first_segment() { return nodes["a"].segments.at({{kChannelId, 1}, 0})->body(); }
};

TEST_F(SessionTest, InvalidHelloFieldIsNamedInError) {
  EXPECT_THAT(send_modified_hello("n\":1", "n\":2"), HasSubstr("version is 2"));
  EXPECT_THAT(send_modified_hello(":10", ":0"), HasSubstr("fps is 0"));
  EXPECT_THAT(send_modified_hello(":10", ":-1"), HasSubstr("fps is -1"));
  EXPECT_THAT(send_modified_hello(":20", ":21"), HasSubstr("gop_frames is 21"));
  EXPECT_THAT(send_modified_hello("attempt", "other"), HasSubstr("attempt is missing"));
  EXPECT_THAT(send_modified_hello("\"live\"", "3"), HasSubstr("channel is number"));
  EXPECT_THAT(send_modified_hello("{", "["), HasSubstr("not a JSON object"));
}

TEST_F(SessionTest, WrongStreamKeyIsUnauthorized) {
  EXPECT_THAT(send_hello_with_other_key(), HasSubstr("unauthorized"));
}

TEST_F(SessionTest, StreamKeyThatIsNewerThanTheDirectoryIsAccepted) {
  config.set_stream_key_hash(hash_stream_key("other"));
  config.set_version(config.version() + 1);
  EXPECT_THAT(send_hello_with_other_key(), Not(HasSubstr("unauthorized")));
  publish_config();
  advance_time(300ms);
  EXPECT_EQ(describe_last_reply(), "READY 0");
}

TEST_F(SessionTest, UnconfirmedStreamKeyMismatchIsRetryable) {
  send_modified_hello("\"key\"", "\"other\"");
  advance_time(1s);
  EXPECT_THAT(describe_last_reply(), HasSubstr("unavailable"));
}

TEST_F(SessionTest, KeyRotationRefusesThePublisherAndKeepsItsFrames) {
  publish_frames(3);
  config.set_stream_key_hash(hash_stream_key("new"));
  publish_config();
  advance_time(50ms);
  EXPECT_THAT(describe_last_reply(), HasSubstr("unauthorized"));
  std::string hello = create_hello(1, 2);
  send_hello("y", hello.replace(hello.find("\"key\""), 5, "\"new\""));
  EXPECT_EQ(describe_last_reply(), "READY 3");
}

TEST(SrtCredentialsTest, DerivationMatchesTestCase3OfRfc5869) {
  EXPECT_EQ(encode_hex(derive_key(std::string(22, '\x0b'), "", 16)),
            "8da4e775a563c18f715f802a063c5a31");
}

class SrtSessionTest : public SessionTest {
 protected:
  void SetUp() override {
    config.set_codec(pb::CODEC_H264);
    set_stream_key(config, kStreamKey);
    nodes["d"].settings.srt_gateway_secret = "secret";
    SessionTest::SetUp();
  }

  bool is_accepted(const std::string& fields) {
    send_hello("d", R"({"version":1,"channel":"live","codec":"h264","session_id":1,"attempt":1,)" +
                        fields + "}");
    return describe_last_reply() == "READY 0";
  }

  std::string show_channel() {
    advance_time(1s);
    deliver_input("y", ChannelStatusRequest{1, "live"});
    return nodes["y"].admin_response.json;
  }

  SrtCredentials credentials = derive_srt_credentials(kStreamKey);
};

TEST_F(SrtSessionTest, TokenSelectsThePassphraseWithoutAController) {
  deliver_input("d", PassphraseRequest{1, "live", credentials.token});
  ASSERT_EQ(nodes["d"].passphrase_responses.size(), 1);
  EXPECT_EQ(nodes["d"].passphrase_responses[0].passphrase, credentials.passphrase);
}

TEST_F(SrtSessionTest, DrainingNodeRefusesTheHandshake) {
  deliver_input("d", StopRequest{});
  deliver_input("d", PassphraseRequest{1, "live", credentials.token});
  deliver_input("d", PassphraseRequest{2, "live", "", kStreamKey});
  ASSERT_EQ(nodes["d"].passphrase_responses.size(), 2);
  for (const PassphraseResponse& response : nodes["d"].passphrase_responses) {
    EXPECT_TRUE(response.refusal && response.refusal->get_code() == "unavailable");
    EXPECT_FALSE(response.accepts_key);
  }
}

TEST_F(SrtSessionTest, WrongTokenRevealsNothing) {
  deliver_input("d", PassphraseRequest{1, "live", credentials.passphrase});
  advance_time(1100ms);
  const std::vector<PassphraseResponse>& responses = nodes["d"].passphrase_responses;
  ASSERT_EQ(responses.size(), 2);
  EXPECT_FALSE(responses[0].refusal);
  EXPECT_EQ(responses[1].refusal.value().get_code(), "unavailable");
  EXPECT_EQ(responses[0].passphrase + responses[1].passphrase, "");
}

TEST_F(SrtSessionTest, CredentialsAreNoStreamKeysAndPassOnlyThroughTheGateway) {
  const auto format_fields = [](const std::string& token, const std::string& secret) {
    return fmt::format(R"("stream_key":"","srt_token":"{}","gateway_secret":"{}")", token, secret);
  };
  for (const std::string& value : {credentials.token, credentials.passphrase}) {
    EXPECT_FALSE(is_accepted(fmt::format(R"("stream_key":"{}")", value)));
    EXPECT_FALSE(is_accepted(format_fields(credentials.token, value)));
  }
  EXPECT_FALSE(is_accepted(format_fields(credentials.token, "")));
  EXPECT_FALSE(is_accepted(format_fields(credentials.passphrase, "secret")));
  EXPECT_TRUE(is_accepted(format_fields(credentials.token, "secret")));
}

TEST_F(SrtSessionTest, NewH264SessionGetsNoBacklogForAHighAttempt) {
  send_hello("d", fmt::format(R"({{"version":1,"channel":"live","codec":"h264","session_id":1,)"
                              R"("attempt":9,"stream_key":"{}"}})",
                              kStreamKey));
  for (std::int64_t index = 0; index < 11; ++index) {
    send_ingest(ingest::kFrame,
                ingest::encode_frame_index(index) +
                    create_video_frame(index * 90'000, 90'000, true).SerializeAsString());
  }
  EXPECT_EQ(nodes["d"].paused_connections.size(), 1);
}

TEST_F(SrtSessionTest, ChannelStatusKeepsTheLastRefusal) {
  EXPECT_THAT(show_channel(), HasSubstr(R"("last_refusal":null)"));
  ASSERT_TRUE(is_accepted(fmt::format(R"("stream_key":"{}")", kStreamKey)));
  send_ingest(ingest::kError, R"({"code":"unsupported_codec","message":"a\u001bb"})");
  EXPECT_THAT(show_channel(), HasSubstr(R"("unsupported_codec","message":"a?b","node":"d")"));
  send_ingest(ingest::kFrame, ingest::encode_frame_index(0) + "\xff");
  EXPECT_THAT(show_channel(), HasSubstr("the payload is not a MediaFrame"));
}

TEST_F(SrtSessionTest, BurstOfRefusalsSendsOnlyTheFirstAndTheLast) {
  int report_count = 0;
  drop_filter = [&](const NodeId& /*source*/, const SendMessage& send) {
    report_count += send.destination == "a" && send.message.log().has_ingest_refusal() ? 1 : 0;
    return false;
  };
  for (int index = 0; index < 100; ++index) {
    deliver_input("d", CallerRefused{"live", Error("unauthorized", "caller {}", index)});
  }
  EXPECT_THAT(show_channel(), HasSubstr("caller 99"));
  EXPECT_EQ(report_count, 2);
}

TEST_F(SessionTest, FrameIndexGapIsRefused) {
  publish_frames(2);
  send_ingest(ingest::kFrame, ingest::encode_frame_index(3));
  EXPECT_THAT(describe_last_reply(), HasSubstr("frame_index=3, expected 2"));
}

TEST_F(SessionTest, FrameIsAcknowledgedOnlyAfterTwoSyncs) {
  send_hello("d");
  nodes["b"].syncs_automatically = nodes["c"].syncs_automatically = false;
  send_frames(1);
  EXPECT_EQ(describe_last_reply(), "READY 0");
  sync_wal("b");
  EXPECT_EQ(describe_last_reply(), "ACK 1");
}

TEST_F(SessionTest, HigherAttemptResumesAndFencesOldConnection) {
  publish_frames(3);
  send_hello("y", create_hello(1, 2));
  EXPECT_EQ(describe_last_reply(), "READY 3");
  advance_time(100ms);
  EXPECT_THAT(nodes["d"].ingest_replies[1].back().body, HasSubstr("fenced"));
}

TEST_F(SessionTest, RepeatedAttemptDoesNotPreempt) {
  publish_frames(3);
  send_hello("y", create_hello(1, 1));
  advance_time(2s);
  EXPECT_THAT(describe_last_reply(), HasSubstr("STALE_CLAIM"));
  EXPECT_EQ(nodes["d"].ingest_replies[1].back().type, ingest::kAck);
}

TEST_F(SessionTest, SecondPublisherClosesFirstSession) {
  publish_frames(3);
  send_hello("y", create_hello(2, 1));
  EXPECT_EQ(describe_last_reply(), "READY 0");
  send_hello("d", create_hello(1, 2));
  EXPECT_THAT(describe_last_reply(), HasSubstr("session_closed"));
  EXPECT_THAT(describe_last_reply(), HasSubstr("\"next_frame_index\":3"));
}

TEST_F(SessionTest, EndSavesPartialSegment) {
  publish_frames(3);
  send_ingest(ingest::kEnd);
  EXPECT_EQ(describe_last_reply(), "END");
  EXPECT_EQ(get_first_segment(), "0,1,2,");
}

TEST_F(SessionTest, IdleConnectionIsClosedAfterSessionTimeout) {
  publish_frames(3);
  advance_time(9500ms);
  EXPECT_EQ(describe_last_reply(), "ACK 3");
  advance_time(1s);
  EXPECT_THAT(describe_last_reply(), HasSubstr("session_closed"));
}

TEST_F(SessionTest, NodeThatMissedARotationGetsNoLease) {
  publish_frames(3);
  const std::uint64_t epoch = get_log_status("a", kFrameLog).fence().promised_epoch();
  drop_filter = [](const NodeId& /*source*/, const SendMessage& send) {
    return send.destination == "y" && send.message.has_config();
  };
  config.set_stream_key_hash(hash_stream_key("other"));
  config.set_version(config.version() + 1);
  pb::Message push;
  *push.mutable_control()->mutable_push()->add_channels() = config;
  for (const char* replica : {"a", "b", "c"})
    deliver_input(replica, PeerMessage{"controller", push});
  send_hello("y", create_hello(2, 0));
  advance_time(200ms);
  EXPECT_EQ(get_log_status("a", kFrameLog).fence().promised_epoch(), epoch);
  drop_filter = nullptr;
  advance_time(200ms);
  EXPECT_THAT(describe_last_reply(), HasSubstr("unauthorized"));
}

TEST_F(SessionTest, ForgottenSessionWithAcknowledgedFramesDoesNotRestart) {
  const std::string field = R"("acknowledged_count":3,"attempt":)";
  EXPECT_THAT(send_modified_hello(R"("attempt":1)", field + "0"), HasSubstr("session_closed"));
  publish_frames(3);
  EXPECT_EQ(send_modified_hello(R"("attempt":1)", field + "2"), "READY 3");
}

TEST_F(SessionTest, ResumptionsWithoutFramesDoNotExtendSession) {
  std::uint64_t session_id = 0;
  for (const Duration interval : {500ms, 4900ms}) {
    send_hello("d", create_hello(++session_id, 0));
    send_frames(5);
    for (int attempt = 1; attempt <= 15s / interval; ++attempt) {
      send_hello("d", create_hello(session_id, attempt));
      advance_time(interval);
    }
    EXPECT_FALSE(get_log_status("a", kFrameLog).tail().state().frames().open());
  }
}

TEST_F(SessionTest, ReplicaFinalizesSessionOfCrashedIngestNode) {
  publish_frames(3);
  nodes["d"].core.reset();
  advance_time(9s);
  EXPECT_TRUE(nodes["a"].segments.empty());
  advance_time(2s);
  EXPECT_EQ(get_first_segment(), "0,1,2,");
}

// The parameter is the channel's low_latency.
class DelayedFrameTest : public SessionTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(LowLatency, DelayedFrameTest, testing::Bool());

TEST_P(DelayedFrameTest, FrameDelayedPastLeaseExpiryDoesNotExtendSession) {
  config.set_low_latency(GetParam());
  publish_config();
  publish_frames(3);
  std::vector<SendMessage> delayed_messages;
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    if (source == "d" && send.lane == Lane::kStream) delayed_messages.push_back(send);
    return source == "d";
  };
  send_frames(1);
  nodes["d"].core.reset();
  advance_time(6s);
  for (const SendMessage& send : delayed_messages) {
    deliver_input(send.destination, PeerMessage{"d", send.message});
  }
  advance_time(3s);
  EXPECT_TRUE(nodes["a"].segments.empty());
  advance_time(2s);
  // Frame 3 was not acknowledged, so a new epoch may have excluded it by then.
  EXPECT_THAT(get_first_segment(), testing::MatchesRegex(GetParam() ? "0,1,2,3," : "0,1,2,(3,)?"));
}

TEST_F(SessionTest, ReplicaThatCatchesUpDoesNotEndResumableSession) {
  publish_frames(1);
  isolated_nodes = {"a"};
  send_frames(90);
  nodes["d"].core.reset();
  advance_time(900ms);
  isolated_nodes.clear();
  advance_time(8s);
  send_hello("y", create_hello(1, 2));
  EXPECT_EQ(describe_last_reply(), "READY 91");
}

TEST_F(SessionTest, ReplicaThatCatchesUpBeyondOnePeerDoesNotEndResumableSession) {
  publish_frames(1);
  isolated_nodes = {"a"};
  send_frames(120);
  isolated_nodes = {"a", "c"};
  send_frames(1);
  nodes["d"].core.reset();
  // Replica c stays one frame behind b, and a receives its status before the frames from b.
  pb::Message copy_reply;
  drop_filter = [&](const NodeId& source, const SendMessage& send) {
    const pb::LogMessage& body = send.message.log();
    if (body.has_copy_reply() && source == "b" && send.destination == "a" &&
        send.message.log_number() == kFrameLog) {
      copy_reply = send.message;
    }
    return body.has_lease_request() || body.has_copy_reply();
  };
  isolated_nodes.clear();
  advance_time(2s);
  deliver_input("a", PeerMessage{"b", copy_reply});
  drop_filter = nullptr;
  advance_time(3s);
  send_hello("y", create_hello(1, 2));
  EXPECT_EQ(describe_last_reply(), "READY 122");
}

TEST_F(SessionTest, LostQuorumIsUnavailable) {
  publish_frames(1);
  isolated_nodes = {"b", "c"};
  advance_time(1s);
  EXPECT_THAT(describe_last_reply(), HasSubstr("unavailable"));
}

TEST_F(SessionTest, FullDisksRefuseFrames) {
  publish_frames(1);
  for (const char* node_id : {"a", "b"}) deliver_input(node_id, ResourceSample{1000});
  send_frames(25);
  EXPECT_EQ(get_ingest_replies().size(), 3);  // READY, one ACK and ERROR.
  EXPECT_THAT(describe_last_reply(), HasSubstr("overloaded"));
  send_hello("y", create_hello(1, 2));
  advance_time(2s);
  EXPECT_THAT(describe_last_reply(), HasSubstr("no disk space"));
}

TEST_F(SessionTest, FastPublisherIsPausedUntilRealTimeFollows) {
  send_hello("d");
  std::uint64_t index = 0;
  for (; nodes["d"].paused_connections.empty() && index < 1000; ++index) {
    send_ingest(ingest::kFrame, ingest::encode_frame_index(index) + "payload");
  }
  EXPECT_EQ(index, 10 * kFps + 1);
  send_hello("y", create_hello(2, 1));
  EXPECT_EQ(nodes["y"].paused_connections.size(), 1);  // Before the new session's first frame.
  advance_time(110ms);
  EXPECT_TRUE(nodes["y"].paused_connections.empty());
}

TEST_F(SessionTest, ChannelDeletionEndsSessionAndDeletesSegments) {
  publish_frames(25);
  ASSERT_FALSE(nodes["a"].segments.empty());
  config.set_deleted(true);
  publish_config();
  send_frames(10);
  EXPECT_THAT(describe_last_reply(), HasSubstr("unknown_channel"));
  EXPECT_TRUE(nodes["a"].segments.empty());
}

}  // namespace
}  // namespace vmesh::test
