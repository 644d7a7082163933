#pragma once

namespace vmesh::codec {

// Irreversibly limits every thread of this process to computing, and to the descriptors that it
// already has. Opening a file or socket, starting a program, and signalling or tracing another
// process then fail with EPERM. Needs no privilege. The process must end with std::_Exit, because
// LeakSanitizer's exit handler reads /proc. Throws Error("confinement_failed").
void confine_process();

}  // namespace vmesh::codec
