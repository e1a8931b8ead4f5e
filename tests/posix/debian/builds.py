"""Fetches Debian's source of a server, and builds it unchanged with ccr-cc and ccr-c++."""

import os
import subprocess
from pathlib import Path

from harness.scope import Failure

KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"
SOURCES = f"deb-src [signed-by={KEYRING}] http://deb.debian.org/debian bookworm main\n"

CONFIGURE = "[ -e config.status ] || (autoreconf -fi && ./configure"
# Each runs in the package's folder, with CC and CXX set.
RECIPES = {
    "redis": "make -C src redis-server redis-cli USE_SYSTEM_JEMALLOC=yes",
    "memcached": f"{CONFIGURE} --disable-docs) && make memcached",
    "mosquitto": "make -C src mosquitto",
    "haproxy": 'make TARGET=linux-glibc CC="$CC" haproxy',
    "nutcracker": f"{CONFIGURE}) && make",
    "tinyproxy": f"{CONFIGURE} --disable-manpage-support) && make -C src",
    "beanstalkd": "make",
    "ngircd": "([ -e config.status ] || ./configure) && make -C src",
    # Its INSTALL says that a static build needs such a list of modules.
    "lighttpd": "cmake -B static -DCMAKE_BUILD_TYPE=Release -DBUILD_STATIC=ON -DWITH_PCRE2=OFF"
    " && printf 'PLUGIN_INIT(mod_%s)\\n' webdav indexfile staticfile dirlisting >static/build/plugin-static.h"
    " && make -C static lighttpd",
    "stunnel4": f"{CONFIGURE} --disable-systemd --disable-libwrap) && make -C src stunnel",
    # As debian/rules does.
    "webdis": "CFLAGS='-O2 -Isrc -Isrc/http-parser' LDFLAGS='-levent -pthread -lhiredis -ljansson -lb64'"
    " make HIREDIS_OBJ= JANSSON_OBJ= B64_OBJS=",
    "nginx": '([ -e Makefile ] || ./configure --with-cc="$CC" --with-http_dav_module'
    " --without-http_rewrite_module --without-http_gzip_module) && make -f objs/Makefile binary",
    # A guest has no dlopen, so the modules that the server imports are built in.
    "python3.11": "printf '*static*\\n' >Modules/Setup.local"
    " && sed -En 's/^#((_socket|select|math|array|_struct|binascii|_contextvars|_posixsubprocess|fcntl) )"
    "/\\1/p' Modules/Setup >>Modules/Setup.local && ([ -e config.status ] || ./configure OPT=-O1)"
    " && make python",
    "rust": f'rustc -O -C linker="$CC" {Path(__file__).with_name("counter.rs")}',
    "quickfix": f"touch ChangeLog && mkdir -p lib && {CONFIGURE} --enable-static CXXFLAGS='-O2 -std=c++14')"
    " && make -C src/C++ SUBDIRS= && make -C examples/executor/C++ executor"
    " && make -C examples/ordermatch ordermatch && make -C examples/tradeclient tradeclient",
}


def shell(script: str, folder: Path, environment: dict[str, str]) -> None:
    log = folder / "ccr-build.log"
    with log.open("w") as output:
        done = subprocess.run(
            script, shell=True, cwd=folder, env=os.environ | environment, stdout=output, stderr=output
        )
    if done.returncode != 0:
        raise Failure(f"a step failed: see {log}")


def fetch(package: str, work: Path) -> None:
    """With lists of its own, so it needs no root and changes nothing of the machine's."""
    (work / "apt/lists/partial").mkdir(parents=True, exist_ok=True)
    (work / "apt/sources.list").write_text(SOURCES)
    apt = (
        'apt-get -o Dir::Etc::SourceList="$PWD/apt/sources.list" -o Dir::Etc::SourceParts=-'
        ' -o Dir::State::Lists="$PWD/apt/lists" -o Dir::Cache="$PWD/apt"'
    )
    download = f"{apt} update && {apt} source --download-only {package}"
    shell(f"{download} && dpkg-source -x {package}_*.dsc {package}", work, {})


def build(package: str, program: str, work: Path, binaries: Path) -> Path:
    """Returns its folder. What is there from an earlier run is kept."""
    if package == "rust":  # its source is here
        (work / package).mkdir(parents=True, exist_ok=True)
    if not (work / package).exists():
        fetch(package, work)
    # make cannot tell that ccr has changed.
    for stale in program, program.replace(".libs/", ""):
        (work / package / stale).unlink(missing_ok=True)
    jobs = min(len(os.sched_getaffinity(0)), 8)
    tools = {"CC": str(binaries / "ccr-cc"), "CXX": str(binaries / "ccr-c++"), "MAKEFLAGS": f"-j{jobs}"}
    shell(RECIPES[package], work / package, tools)
    return work / package
