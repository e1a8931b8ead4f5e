# What is installed beside the programs, and the Debian package. The target `deb` builds no test.
install(FILES monitoring/alerts.yml monitoring/dashboard.json DESTINATION share/ccr)
install(DIRECTORY ../docs/ ../examples DESTINATION share/doc/ccr)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/ccr)
install(SCRIPT relink_manual.cmake)

# These belong at fixed places, so only the package has them.
set(package_only COMPONENT system EXCLUDE_FROM_ALL)
install(FILES ccr.toml DESTINATION /etc/ccr ${package_only})
install(FILES systemd/ccr-archive.service systemd/ccr-gateway.service systemd/ccr-host.service
        DESTINATION lib/systemd/system ${package_only})
install(FILES systemd/ccr.sysusers DESTINATION lib/sysusers.d RENAME ccr.conf ${package_only})

set(CPACK_GENERATOR DEB)
set(CPACK_INSTALL_CMAKE_PROJECTS ${PROJECT_BINARY_DIR} ccr ALL / ${PROJECT_BINARY_DIR} ccr system /)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_PACKAGE_CONTACT "The ccr maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "keeps programs running, and their clients connected, while machines fail")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "The host and gateway daemons, the ccr command, the library that guests link,\nthe compiler passes for them, and two example guests.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_COMPRESSION_TYPE zstd)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers, tzdata")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "clang-19, etcd-server, g++-12, jq, openssl, pkg-config, prometheus, redis-tools")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
foreach(name conffiles postinst postrm prerm)
  list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/${name})
endforeach()
include(CPack)

add_custom_target(deb COMMAND ${CMAKE_CPACK_COMMAND} WORKING_DIRECTORY ${PROJECT_BINARY_DIR}
                  DEPENDS ccr ccr-kv ccr-matcher ccr_guest ccr_passes)
