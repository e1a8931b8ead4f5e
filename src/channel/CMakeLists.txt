pkg_check_modules(seccomp REQUIRED IMPORTED_TARGET libseccomp)
ccr_library(ccr_channel SOURCES child.cpp guest_process.cpp open_connections.cpp post_mortem.cpp program.cpp symbols.cpp undo.cpp watchdog.cpp
                                confinement.cpp cpu_scan.cpp launch.cpp generation.cpp refusal.cpp supervisor.cpp window_opening.cpp
            LINKS ccr_base PkgConfig::dw PkgConfig::seccomp)
