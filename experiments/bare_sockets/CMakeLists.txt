ccr_program(experiment-bare-sockets SOURCES main.cpp LINKS ccr_base PkgConfig::uring)
