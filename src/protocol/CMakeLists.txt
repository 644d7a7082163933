add_layer(vmesh_protocol vmesh_base PkgConfig::PROTOCOL_PACKAGES)
target_precompile_headers(vmesh_protocol PRIVATE ${COMMON_HEADERS})
