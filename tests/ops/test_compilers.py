"""ccr-cc and ccr-c++: no store escapes, and they take the place of the compilers."""

import fcntl
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import run
from harness.scope import Failure
from harness.usage import children
from operating import NICE, ROOT, Client, create, signal_host

COMPILERS = {"gcc": ("gcc-12", "g++-12"), "clang": ("clang-19", "clang++-19")}
# Plain `ar` may index objects of -flto with another version's plugin, and find no symbols in them.
ARCHIVERS = {"gcc": "gcc-ar-12", "clang": "llvm-ar-19"}
LEVELS = {"o0": ["-O0"], "o2": ["-O2"], "native": ["-O3", "-march=native"], "lto": ["-O2", "-flto"]}
TORTURE = [ROOT / "tests/compiler/torture.cpp", "-std=c++20", "-fno-strict-aliasing", f"-I{ROOT}/src"]


def overflows(seed):
    return [f"overflow {seed}", *(f"brink {100 * seed + step}" for step in range(64))]


SCRIPT = ["checked 1", "all 2", *overflows(3), "rehash 3", "all 4", "all 5"]
SCRIPT += [*overflows(6), "checked 7", "rehash 6"]


@pytest.fixture(scope="module")
def prefix(binaries, run_folder):
    """One for all modules and workers, so nothing may write to it."""
    folder = run_folder / "install"
    with (run_folder / "install.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "moved").exists():
            run(["cmake", "--install", binaries.parent, "--prefix", folder / "first"], 300)
            (folder / "first").rename(folder / "moved")
    return folder / "moved"


def driver(prefix, compiler, name="ccr-c++"):
    c, cxx = COMPILERS[compiler]
    return ["env", f"CCR_CC={c}", f"CCR_CXX={cxx}", prefix / "bin" / name]


def build_guest(prefix, compiler, flags, program):
    libraries = run(["pkg-config", "--cflags", "--libs", prefix / "lib/pkgconfig/ccr-guest.pc"]).split()
    run([*NICE, *driver(prefix, compiler), *flags, "-o", program, *libraries], 300)
    return program


@pytest.fixture(scope="module")
def answers(prefix, tmp_path_factory):
    """What the same code gives with no ccr in it."""
    oracle = tmp_path_factory.mktemp("oracle") / "program"
    run([*NICE, "g++-12", *TORTURE, f"-I{prefix}/include", "-O1", "-DTORTURE_MAIN", "-o", oracle], 300)
    return dict(zip(SCRIPT, run([oracle, *SCRIPT]).split()))


def torture(scope, cluster, programs, answers):
    ports = {path.name: create(cluster, path.name, path, primary="host1") for path in programs}
    clients = {name: Client(scope, port) for name, port in ports.items()}

    def verify():
        cluster.control.wait_until_protected(120)
        for name in clients:
            cluster.control.verify(name)

    def ask(*commands):
        for command in commands:
            replies = {name: client.ask(command) for name, client in clients.items()}
            assert replies == dict.fromkeys(clients, answers[command]), command
        verify()

    ask("checked 1")
    assert {name: client.ask("missed") for name, client in clients.items()} == dict.fromkeys(clients, "0")
    ask("all 2", *overflows(3))
    ask("rehash 3")  # it sends every page whole, which would hide a store that escaped before

    for port in ports.values():  # what it wrote before it crashed must be undone
        Client(scope, port).await_reset("crash 99")
    verify()
    ask("all 4")
    for guest in children(cluster.process("host1")["pid"]):
        os.kill(guest, signal.SIGKILL)
    ask("all 5")

    assert {row["primary"] for row in cluster.control.status().values()} == {"host1"}
    signal_host(cluster, "host1")
    ask(*overflows(6), "checked 7")
    ask("rehash 6")


@pytest.mark.parametrize("compiler", COMPILERS)
def test_no_store_escapes(scope, cluster, prefix, answers, tmp_path, compiler):
    def build(level):
        return build_guest(prefix, compiler, TORTURE + LEVELS[level], tmp_path / level)

    with ThreadPoolExecutor(2) as pool:
        torture(scope, cluster, list(pool.map(build, LEVELS)), answers)


def test_a_forgotten_line_is_caught(scope, cluster, prefix, tmp_path):
    program = build_guest(prefix, "gcc", [*TORTURE, "-O2", "-DTORTURE_FORGETS_A_LINE"], tmp_path / "buggy")
    client = Client(scope, create(cluster, "buggy", program))
    client.ask("checked 1")
    cluster.control.verify("buggy")
    client.ask("all 2")
    with pytest.raises(Failure, match="differ"):
        cluster.control.verify("buggy")


@pytest.mark.parametrize("compiler", COMPILERS)
def test_an_ordinary_program_runs_as_it_would(prefix, answers, tmp_path, compiler):
    flags = [*TORTURE, f"-I{prefix}/include", "-O2", "-DTORTURE_MAIN", "-o", tmp_path / "program"]
    run([*NICE, *driver(prefix, compiler), *flags], 300)
    assert run([tmp_path / "program", *SCRIPT]).split() == list(answers.values())


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("flags", ["-O0", "-O2 -flto", "-Os -masm=intel -fvisibility=hidden"])
def test_libraries_link_by_any_compiler(prefix, tmp_path, compiler, flags):
    (tmp_path / "library.c").write_text(
        '__attribute__((visibility("default"))) void set(int* to) { *to = 42; }\n'
    )
    (tmp_path / "main.c").write_text("void set(int*); int x; int main(void) { set(&x); return x != 42; }\n")
    cc = [*driver(prefix, compiler, "ccr-cc"), "-Wall", "-Werror", *flags.split()]
    run([*cc, "-fPIC", "-c", tmp_path / "library.c", "-o", tmp_path / "library.o"])
    run([*cc, "-shared", "-Wl,--no-undefined", tmp_path / "library.o", "-o", tmp_path / "library.so"])
    assert "__ccr_limit" in run(["nm", tmp_path / "library.so"])
    run(["cc", tmp_path / "main.c", tmp_path / "library.so", "-o", tmp_path / "main"])
    run([tmp_path / "main"])


@pytest.mark.parametrize("compiler", COMPILERS)
@pytest.mark.parametrize("flags", [[], ["-flto"]])
def test_a_file_opts_out(prefix, tmp_path, compiler, flags):
    for name, first_line in ("checked", ""), ("hot", "#include <ccr/uninstrumented.h>"):
        (tmp_path / f"{name}.c").write_text(f"{first_line}\nvoid {name}(int* to) {{ *to = 1; }}\n")
    sources = [tmp_path / "checked.c", tmp_path / "hot.c", f"-I{prefix}/include", "-O2", *flags]
    run([*driver(prefix, compiler, "ccr-cc"), *sources, "-shared", "-fPIC", "-o", tmp_path / "both.so"])
    for name in "checked", "hot":
        code = run(["objdump", f"--disassemble={name}", tmp_path / "both.so"])
        assert f"<{name}>:" in code and ("__ccr_" in code) == (name == "checked")


@pytest.mark.parametrize("way", ["clang", "drivers"])
def test_cmake_builds_with_clang_or_with_the_drivers(scope, cluster, prefix, tmp_path, way):
    c, cxx = COMPILERS.get(way, (prefix / "bin/ccr-cc", prefix / "bin/ccr-c++"))
    choices = [f"-DCMAKE_PREFIX_PATH={prefix}", f"-DCMAKE_C_COMPILER={c}", f"-DCMAKE_CXX_COMPILER={cxx}"]
    run(["cmake", "-G", "Ninja", "-S", ROOT / "examples", "-B", tmp_path / "build", *choices], 120)
    run([*NICE, "cmake", "--build", tmp_path / "build"], 300)
    for name in "tickets", "tally":
        assert "__ccr_limit" in run(["nm", next((tmp_path / "build").rglob(f"{name}.c*.o"))])
        assert Client(scope, create(cluster, name, tmp_path / "build" / name)).ask("apple") == "1"


@pytest.mark.parametrize("compiler", COMPILERS)
def test_questions_get_the_compilers_own_answers(prefix, compiler):
    for question in ["--version"], ["-dumpmachine"], ["-E", "-dM", "-x", "c", "/dev/null"]:
        answer = run([COMPILERS[compiler][0], *question])
        assert run([*driver(prefix, compiler, "ccr-cc"), *question]) == answer


@pytest.mark.parametrize(
    "compiler, complaint",
    [
        ("gcc-12 -w -U__GNUC__ -D__GNUC__=13", "neither GCC 12 nor Clang 19"),
        ("clang-19 -w -U__clang_major__ -D__clang_major__=14", "neither GCC 12 nor Clang 19"),
        ("no-such-compiler", "could not run"),
        ("ccr-cc", "could not run"),
    ],
)
def test_another_compiler_is_told_what_to_install(prefix, compiler, complaint):
    environment = {"PATH": f"{prefix}/bin:{os.environ['PATH']}", "CCR_CC": compiler}
    done = subprocess.run(["ccr-cc", "--version"], env=environment, capture_output=True, text=True)
    assert done.returncode == 1 and complaint in done.stderr and "Install gcc-12" in done.stderr
