#pragma once

#include <cstdint>

namespace vmesh::codec {

// Irreversibly limits every thread of this process to computing, and to the descriptors that it
// already has. Opening a file or socket, starting a program, and signalling or tracing another
// process then fail with EPERM. Needs no privilege. The process must end with std::_Exit, because
// LeakSanitizer's exit handler reads /proc. Throws Error("confinement_failed").
void confine_process();

// For a process that needs sockets and children. Irreversibly limits the calling thread, and the
// threads and processes that it starts later, with Landlock: they can only read and run this
// program and its libraries, connect by TCP to `tcp_port`, and signal or trace each other. Returns
// the kernel's Landlock ABI version. The file rules need 1, TCP needs 4 and signals need 6; with 0,
// nothing is limited. Throws Error("confinement_failed").
int confine_gateway(std::uint16_t tcp_port);

// For a gateway on a kernel without Landlock: the filter of confine_process, but with sockets.
// Throws Error("confinement_failed").
void confine_network_process();

}  // namespace vmesh::codec
