"""ccr-cc links a program with a main into one file, which runs by itself and which `ccr create` takes."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import run
from operating import NICE, ROOT, Client, create_server
from test_compilers import prefix  # noqa: F401

MAKE = "make -f plain.mk install"
DIRECTLY = 'mkdir -p "$PREFIX/bin" && $CC -o "$PREFIX/bin/counter"'
SHARED = "$CC -shared -fPIC count.c -o libcount.so"
SYSTEMS = {
    "make": MAKE,
    "autotools": 'autoreconf -i && ./configure --prefix="$PREFIX" && make install-strip',
    "cmake": 'cmake -G Ninja -B build -DCMAKE_NINJA_FORCE_RESPONSE_FILE=ON --install-prefix "$PREFIX"'
    " && ninja -C build install/strip",
    "meson": 'meson setup build --prefix "$PREFIX" --libdir lib --strip && meson install -C build',
}
FLAGS = {
    "gold": f"{MAKE} LDFLAGS=-fuse-ld=gold",
    "lld": f"{MAKE} LDFLAGS='-fuse-ld=lld -Wl,--icf=all,--gc-sections'",
    "mold": f"{MAKE} LDFLAGS=-fuse-ld=mold",
    "static": f"{DIRECTLY} -static -s counter.c count.c",
    "clang": f"export CCR_CC=clang-19 && {DIRECTLY} -Werror -O2 -flto counter.c count.c",
    "hardened": f"{DIRECTLY} -O2 -flto -pie -D_FORTIFY_SOURCE=2 -fstack-protector-all counter.c count.c",
    "piped": f"cat counter.c count.c | ({DIRECTLY} -x c -)",
}


def build(prefix, folder, script):  # noqa: F811
    shutil.copytree(ROOT / "tests/posix/project", folder)
    settings = os.environ | {"CC": str(prefix / "bin/ccr-cc"), "PREFIX": str(folder / "installed")}
    command = [*NICE, "sh", "-c", script]
    done = subprocess.run(command, cwd=folder, env=settings, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert run([folder / "installed/bin/counter", "native"]) == "native 1\n"
    return folder / "installed/bin/counter"


@pytest.mark.parametrize("ways", [SYSTEMS, FLAGS], ids=["systems", "flags"])
def test_it_is_a_program_and_a_guest(scope, cluster, prefix, tmp_path, ways):  # noqa: F811
    with ThreadPoolExecutor(2) as pool:
        for name, program in zip(ways, pool.map(lambda way: build(prefix, tmp_path / way, ways[way]), ways)):
            assert Client(scope, create_server(cluster, name, program)).ask("") == "1", name


def test_create_says_why_it_is_no_guest(cluster, prefix, tmp_path):  # noqa: F811
    link = f'{DIRECTLY} counter.c -L. -lcount -Wl,-rpath,"$PWD"'
    for name, script, reason in [
        ("shared", f"{SHARED} && {link}", "needs the shared library ./libcount.so"),
        ("empty", f"{SHARED} && ar rc libcount.a && {link}", "undefined reference to `next_count'"),
        ("plain", f"{MAKE} CC=cc", "build it with ccr-cc"),
    ]:
        flags = ["--memory", "64MiB", "--port", cluster.workload_ports[0]]
        program = build(prefix, tmp_path / name, script)
        command = cluster.control.command("create", name, *flags, "--", program)
        done = subprocess.run([str(word) for word in command], capture_output=True, text=True)
        assert done.returncode != 0 and reason in done.stderr
