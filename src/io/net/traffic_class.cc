#include "net/traffic_class.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/socket.h>

namespace vmesh::net {

void mark_priority_traffic(int descriptor) {
  // Linux derives the socket priority from IP_TOS, and AF42 has the low-delay bit. It does not do
  // so from IPV6_TCLASS, but an IPv6 socket accepts both options.
  const int traffic_class = IPTOS_DSCP_AF42;
  setsockopt(descriptor, IPPROTO_IP, IP_TOS, &traffic_class, sizeof traffic_class);
  setsockopt(descriptor, IPPROTO_IPV6, IPV6_TCLASS, &traffic_class, sizeof traffic_class);
}

}  // namespace vmesh::net
