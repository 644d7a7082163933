// The load generator of tools/delivery_benchmark.py. It links nothing from src/, decrypts with
// OpenSSL's own AES-GCM, and compares every body with a file.
//
// Usage: vmesh-delivery-load HOST PORT MODE CA_FILE CONNECTION_COUNT SECONDS MBPS TARGET FILE...
// MODE is http, https, full or resumed. The last two reconnect for each request. MBPS limits the
// rate of all bodies, and may be inf.

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <fstream>
#include <iostream>
#include <memory>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

namespace {

struct Resource {
  std::string request;
  std::string body;
};

struct Workload {
  sockaddr_in address{.sin_family = AF_INET};
  std::string mode;
  SSL_CTX* tls_context = nullptr;
  std::vector<Resource> resources;
  double max_bps = 0;
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
  std::atomic<bool> stopping = false;
  std::atomic<std::uint64_t> response_count = 0;
  std::atomic<std::uint64_t> body_bytes = 0;
};

void require_condition(bool condition, const char* message) {
  if (condition) return;
  std::cerr << "vmesh-delivery-load: " << message << std::endl;
  _exit(1);
}

// A blocking connection.
class Client {
 public:
  Client(const Workload& workload, SSL_SESSION* session)
      : descriptor_(socket(AF_INET, SOCK_STREAM, 0)) {
    const int enabled = 1;
    const timeval timeout{.tv_sec = 10};
    const linger reset{.l_onoff = 1};  // TIME_WAIT would exhaust the ports.
    setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    setsockopt(descriptor_, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    setsockopt(descriptor_, SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
    require_condition(connect(descriptor_, reinterpret_cast<const sockaddr*>(&workload.address),
                              sizeof workload.address) == 0,
                      "cannot connect");
    if (workload.mode == "http") return;
    tls_ = SSL_new(workload.tls_context);
    SSL_set_fd(tls_, descriptor_);
    SSL_set_session(tls_, session);
    require_condition(SSL_connect(tls_) == 1, "the TLS handshake failed");
    require_condition(session == nullptr || SSL_session_reused(tls_) == 1, "no resumption");
  }
  ~Client() {
    if (tls_ != nullptr) SSL_set_shutdown(tls_, SSL_SENT_SHUTDOWN);  // Keeps the ticket usable.
    SSL_free(tls_);
    close(descriptor_);
  }
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  [[nodiscard]] SSL_SESSION* copy_session() const { return SSL_get1_session(tls_); }

  void send_request(const Resource& resource) const {
    const int size = static_cast<int>(resource.request.size());
    require_condition(size == (tls_ != nullptr ? SSL_write(tls_, resource.request.data(), size)
                                               : write(descriptor_, resource.request.data(), size)),
                      "cannot send the request");
  }

  void verify_response(const Resource& resource, std::string& buffer) const {
    std::string_view data = read_bytes(buffer);
    const std::size_t header_end = data.find("\r\n\r\n");
    require_condition(data.starts_with("HTTP/1.1 200") && header_end != std::string_view::npos,
                      "expected a complete header with status 200");
    data.remove_prefix(header_end + 4);
    for (std::string_view expected = resource.body;; data = read_bytes(buffer)) {
      require_condition(expected.starts_with(data), "the body differs from the file");
      expected.remove_prefix(data.size());
      if (expected.empty()) return;
    }
  }

 private:
  std::string_view read_bytes(std::string& buffer) const {
    const ssize_t size = tls_ != nullptr
                             ? SSL_read(tls_, buffer.data(), static_cast<int>(buffer.size()))
                             : read(descriptor_, buffer.data(), buffer.size());
    require_condition(size > 0, "the response is incomplete");
    return {buffer.data(), static_cast<std::size_t>(size)};
  }

  int descriptor_;
  SSL* tls_ = nullptr;
};

// Each connection has one request in flight, and the thread reads the responses in turn.
void run_clients(Workload& workload, std::size_t client_count, std::size_t first_index) {
  std::string buffer(std::size_t{256} << 10, '\0');
  std::vector<std::unique_ptr<Client>> clients(client_count);
  const auto get_resource = [&](std::size_t index) -> const Resource& {
    return workload.resources[(first_index + index) % workload.resources.size()];
  };
  for (std::size_t index = 0; index < client_count; ++index) {
    clients[index] = std::make_unique<Client>(workload, nullptr);
    clients[index]->send_request(get_resource(index));
  }
  for (std::size_t step = 0; !workload.stopping; ++step) {
    std::unique_ptr<Client>& client = clients[step % client_count];
    const std::size_t index = step % client_count + step / client_count;
    client->verify_response(get_resource(index), buffer);
    ++workload.response_count;
    workload.body_bytes += get_resource(index).body.size();
    if (workload.mode == "full" || workload.mode == "resumed") {
      SSL_SESSION* session = workload.mode == "resumed" ? client->copy_session() : nullptr;
      client = std::make_unique<Client>(workload, session);
      SSL_SESSION_free(session);
    }
    const std::chrono::duration<double> due(8 * static_cast<double>(workload.body_bytes) /
                                            workload.max_bps);
    std::this_thread::sleep_until(workload.start_time + due);
    client->send_request(get_resource(index + 1));
  }
}

}  // namespace

// Prints the totals of responses and body bytes after one second of warm-up, and again at the end.
int main(int argument_count, char** argument_values) {
  constexpr std::size_t kThreadCount = 8;
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  require_condition(arguments.size() >= 9, "expected at least 9 arguments");
  Workload workload{.mode = arguments[2], .tls_context = SSL_CTX_new(TLS_client_method())};
  workload.max_bps = 1e6 * std::stod(arguments[6]);
  inet_pton(AF_INET, arguments[0].c_str(), &workload.address.sin_addr);
  workload.address.sin_port = htons(std::stoi(arguments[1]));
  SSL_CTX_load_verify_file(workload.tls_context, arguments[3].c_str());
  SSL_CTX_set_verify(workload.tls_context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_min_proto_version(workload.tls_context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(workload.tls_context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set1_groups_list(workload.tls_context, "X25519");  // The key share that browsers send.
  SSL_CTX_set_read_ahead(workload.tls_context, 1);
  for (std::size_t index = 7; index + 1 < arguments.size(); index += 2) {
    std::ifstream file(arguments[index + 1], std::ios::binary);
    workload.resources.push_back({"GET " + arguments[index] + " HTTP/1.1\r\nHost: load\r\n\r\n",
                                  {std::istreambuf_iterator<char>(file), {}}});
    require_condition(!workload.resources.back().body.empty(), "a FILE is empty or unreadable");
  }
  const std::size_t client_count = (std::stoul(arguments[4]) + kThreadCount - 1) / kThreadCount;
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (std::size_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back(run_clients, std::ref(workload), client_count, index);
  }
  for (const int seconds : {1, std::stoi(arguments[5])}) {
    std::this_thread::sleep_for(std::chrono::seconds(seconds));
    std::cout << workload.response_count << ' ' << workload.body_bytes << std::endl;
  }
  workload.stopping = true;
}
