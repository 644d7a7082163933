add_layer(vmesh_io vmesh_protocol vmesh_web OpenSSL::SSL PkgConfig::IO_PACKAGES spdlog::spdlog
          Threads::Threads)
target_precompile_headers(vmesh_io PRIVATE ${COMMON_HEADERS} ${NETWORK_HEADERS})

# Optional, because it exists only for x86-64. Without it, HTTPS uses OpenSSL's slower AES-GCM.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(vmesh_io PRIVATE ${IPSEC_MB_LIBRARY})
  set_source_files_properties(security/aes_gcm_engine.cc PROPERTIES
                              COMPILE_DEFINITIONS VMESH_HAVE_IPSEC_MB)
endif()

# Includes <linux/tcp.h>, which conflicts with Asio's <netinet/tcp.h>.
set_source_files_properties(http/client_socket.cc PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
