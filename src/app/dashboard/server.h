#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "client/admin_client.h"

namespace vmesh::dashboard {

// Serves the read-only dashboard on 127.0.0.1, from threads of its own. It polls the controllers
// once a second, however many pages are open. Cluster data needs the random token of get_url, so
// neither other local users nor other web sites can read it.
class Server {
 public:
  // `port` 0 selects a free port. Throws Error("listen_failed").
  Server(client::AdminClient admin, std::uint16_t port);
  // Waits for the requests in progress.
  ~Server();
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  [[nodiscard]] std::string get_url() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace vmesh::dashboard
