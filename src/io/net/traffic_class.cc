#include "net/traffic_class.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/socket.h>

namespace vmesh::net {

void set_traffic_class(int descriptor, TrafficClass traffic_class) {
  // Linux derives the socket priority from IP_TOS, and AF42 has the low-delay bit. It does not do
  // so from IPV6_TCLASS, but an IPv6 socket accepts both options.
  const int code = traffic_class == TrafficClass::kPriority ? IPTOS_DSCP_AF42 : IPTOS_DSCP_AF31;
  setsockopt(descriptor, IPPROTO_IP, IP_TOS, &code, sizeof code);
  setsockopt(descriptor, IPPROTO_IPV6, IPV6_TCLASS, &code, sizeof code);
  if (traffic_class == TrafficClass::kPriority) return;
  const int priority = 0;  // AF31 has the throughput bit, which would put it behind viewers.
  setsockopt(descriptor, SOL_SOCKET, SO_PRIORITY, &priority, sizeof priority);
}

}  // namespace vmesh::net
