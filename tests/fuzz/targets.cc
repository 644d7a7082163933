#include "fuzz/targets.h"

#include "core/big_endian.h"
#include "core/digest.h"
#include "http/request.h"
#include "link/link.h"
#include "net/ingest_framing.h"
#include "net/peer_datagram.h"
#include "storage/file_format.h"
#include "support/scripted_cluster.h"

namespace vmesh::test {
namespace {

using Seeds = std::vector<std::string>;

// Node a is a replica, the ingest node and the primary.
void start_stream(ScriptedCluster& cluster, int frame_count) {
  for (const char* node_id : {"d", "x", "y", "z"}) cluster.nodes.erase(node_id);
  cluster.config.mutable_renditions(0)->add_candidates("a");
  cluster.start_cluster();
  cluster.send_hello("a");
  cluster.send_frames(frame_count);
}

void run_ingest(std::string_view input) {
  ScriptedCluster cluster;
  start_stream(cluster, 0);
  net::IngestParser parser(ingest::kMaxHelloSize);
  while (auto message = parser.parse_message(input)) {
    cluster.deliver_input("b", IngestMessage{1, message->type, std::move(message->body)});
  }
  cluster.advance_time(50ms);
}

Seeds create_ingest_seeds() {
  return {net::encode_ingest_message(ingest::kHello, create_hello(2, 1)) +
          net::encode_ingest_message(ingest::kFrame, ingest::encode_frame_index(0) + "payload") +
          net::encode_ingest_message(ingest::kEnd, "")};
}

void run_peer_datagram(std::string_view input) { std::ignore = net::parse_datagram(input); }

Seeds create_peer_datagram_seeds() {
  Seeds seeds(2);
  net::encode_datagram({net::DatagramType::kHello, 1, "hello"}, seeds[0]);
  net::encode_datagram({net::DatagramType::kRecords, 1, "records"}, seeds[1]);
  return seeds;
}

// A lossy link with messages in flight on each lane.
struct BusyLink {
  explicit BusyLink(link::LinkId id) : link(id, group) {
    for (int index = 0; index < 20; ++index)
      group.loss.record_packet(/*lost_count=*/index == 0 ? 1 : 0);
    for (const Lane lane : {Lane::kDatagram, Lane::kStream, Lane::kBulk}) {
      link.queue_message({lane, {}, std::string(lane == Lane::kBulk ? 2000 : 20, 'x')}, {});
    }
    write_packets({});
  }
  // Appends each packet to `packets`, after its size.
  void write_packets(MonotonicTime now) {
    for (std::string packet; link.write_packet(packet, now); packets += packet) {
      append_big_endian(packets, packet.size(), 2);
    }
  }
  void read_packets(std::string_view input) {
    std::vector<link::IncomingMessage> messages;
    MonotonicTime now;
    for (ByteReader reader(input, "the input"); !reader.get_rest().empty();) {
      link.handle_packet(reader.read_bytes(reader.read_integer(2)), now += 20ms, messages);
      write_packets(now);
    }
  }

  link::LinkGroup group;
  link::Link link;
  std::string packets;
};

void run_link(std::string_view input) { BusyLink(1).read_packets(input); }

Seeds create_link_seeds() {
  BusyLink peer(2);
  peer.read_packets(BusyLink(1).packets);
  return {peer.packets};
}

void run_peer_message(std::string_view input) {
  const pb::Message message = link::decode_message(std::string(input));
  ScriptedCluster cluster;
  start_stream(cluster, 2);
  cluster.deliver_input("a", PeerMessage{"b", message});
  cluster.send_frames(2);
}

// Returns the last message of each kind in a run with a restart.
Seeds create_peer_message_seeds() {
  std::map<std::pair<int, LogNumber>, std::string> messages;
  ScriptedCluster cluster;
  cluster.drop_filter = [&](const NodeId&, const SendMessage& send) {
    messages[{send.message.log().body_case(), send.message.log_number()}] =
        link::encode_message(send).envelope;
    return false;
  };
  start_stream(cluster, 3);
  cluster.nodes["c"].wal_entries.clear();
  cluster.start_node("c");
  cluster.advance_time(200ms);
  Seeds seeds;
  for (const auto& [kind, bytes] : messages) seeds.push_back(bytes);
  return seeds;
}

void run_http(std::string_view input) {
  while (const auto request = http::parse_request(input)) {
    std::ignore = http::parse_resource(request->target);
    input.remove_prefix(request->size);
  }
}

Seeds create_http_seeds() {
  return {"GET /live/a/720p/12.seg HTTP/1.1\r\nHost: a\r\nRange: bytes=1-2\r\n\r\n",
          "HEAD /live/a/index.m3u8 HTTP/1.0\r\nIf-None-Match: \"a\"\r\n\r\n"};
}

void run_file(std::string_view input) {
  if (input.starts_with(storage::kWalMagic)) {
    std::ignore = storage::decode_wal_file(input);
  } else if (input.starts_with(storage::kSegmentMagic)) {
    std::ignore = storage::decode_segment_file({}, std::string(input));
  } else {
    std::ignore = storage::decode_file_header(storage::kDirectoryMagic, input);
  }
}

Seeds create_file_seeds() {
  std::string batch;
  storage::append_wal_entry(batch, "entry");
  pb::SegmentInfo info;
  info.set_digest(compute_digest(""));
  return {storage::encode_wal_header({}) +
              storage::encode_wal_batch_header(0, storage::kWalHeaderSize, batch) + batch,
          storage::encode_segment_header({}, info),
          storage::encode_file_header(storage::kDirectoryMagic, "snapshot")};
}

// Replays `input` as the last entry of a write-ahead log, past the file's checksums.
void run_replay(std::string_view input) {
  if (!pb::WalEntry().ParseFromString(std::string(input))) throw Error("corrupt_file", "no entry");
  ScriptedCluster cluster;
  start_stream(cluster, 2);
  cluster.nodes["a"].wal_entries.emplace_back(input);
  cluster.start_node("a");
  cluster.advance_time(200ms);
}

Seeds create_replay_seeds() {
  ScriptedCluster cluster;
  start_stream(cluster, 3);
  return cluster.nodes["a"].wal_entries;
}

}  // namespace

std::vector<FuzzTarget> get_fuzz_targets() {
  std::vector<FuzzTarget> targets = {
      {"ingest", run_ingest, create_ingest_seeds},
      {"peer_datagram", run_peer_datagram, create_peer_datagram_seeds},
      {"link", run_link, create_link_seeds},
      {"peer_message", run_peer_message, create_peer_message_seeds},
      {"http", run_http, create_http_seeds},
      {"file", run_file, create_file_seeds},
      {"replay", run_replay, create_replay_seeds}};
  for (const FuzzTarget& target : get_media_fuzz_targets()) targets.push_back(target);
  return targets;
}

}  // namespace vmesh::test
