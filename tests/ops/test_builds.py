"""However it is built, a guest is the program that was built, and keeps all its state. Or it is refused."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness.processes import run
from operating import NICE, ROOT, Client, create, create_server, expect, signal_host
from test_compilers import COMPILERS, prefix  # noqa: F401
from test_outbound import Bank
from test_own_definitions import ALLOCATOR

RUNTIME = "$(pkg-config --libs ccr-guest)"
ROOTS = """
#include <ccr/guest.h>
void ccr_on_save(void) {}
void ccr_on_load(int argc, char** argv) {}
void ccr_on_save_roots(void) {}
void ccr_on_load_roots(int argc, char** argv) {}
"""
WRAPPER = """
void* __real_malloc(unsigned long);
void* __wrap_malloc(unsigned long size) { return __real_malloc(size); }
"""
LINK_LINES = {
    "libc-first": f"callbacks.o -lm -lc {RUNTIME}",
    "collected": f"callbacks.o -Wl,--gc-sections -lc {RUNTIME}",
    "roots": f"callbacks.o roots.o {RUNTIME}",
    "main": "main.o -lc -pthread",
    "sorted": "main.o -Wl,--sort-section=alignment",
    "wrapped": "main.o wrapper.o -Wl,--wrap=malloc",
}
SERVER = r"""
#include <netinet/in.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  if (argc > 1) return printf("%d", answer()) < 0;
  struct sockaddr_in address = {AF_INET, htons(7000)};
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (struct sockaddr*)&address, sizeof address) || listen(listener, 8)) return 1;
  for (;;) dprintf(accept(listener, 0, 0), "%d\n", answer());
}
"""
CALLBACK = r"""
#include <ccr/guest.h>
#include <stdio.h>
void ccr_on_data(ccr_conn conn, const void* data, size_t size) {
  char text[16];
  ccr_send(conn, text, snprintf(text, sizeof text, "%d\n", answer()));
}
"""


@pytest.fixture
def build(prefix, tmp_path):  # noqa: F811
    def build(script, files=None, compiler="gcc"):
        for name, text in (files or {}).items():
            (tmp_path / name).write_text(text)
        settings = dict(zip(("CCR_CC", "CCR_CXX"), COMPILERS[compiler]), CPATH=f"{prefix}/include")
        settings.update(PATH=f"{prefix}/bin:{os.environ['PATH']}", PKG_CONFIG_PATH=f"{prefix}/lib/pkgconfig")
        subprocess.run([*NICE, "sh", "-ec", script], cwd=tmp_path, env=os.environ | settings, check=True)
        return tmp_path / "program"

    return build


def create_app(cluster, code, *words):
    flags = ["--memory", "64MiB", "--port", cluster.workload_ports[0]]
    return expect(cluster, code, "create", "app", *flags, *words)


def refusal(cluster, program):
    return create_app(cluster, 1, "--", program)


@pytest.mark.parametrize("compiler", COMPILERS)
def test_each_link_line_outlives_a_failover(scope, cluster, build, tmp_path, compiler):
    source = f"-std=c++20 -O1 -c {ROOT}/tests/compiler/self_check.cpp"
    objects = f"ccr-c++ {source} -o callbacks.o; ccr-c++ {source} -DWITH_MAIN -o main.o; ccr-cc -c *.c"
    build(objects, {"roots.c": ROOTS, "wrapper.c": WRAPPER}, compiler)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(lambda name: build(f"ccr-c++ {LINK_LINES[name]} -o {name}", {}, compiler), LINK_LINES))
    creators = {name: create_server if "main.o" in line else create for name, line in LINK_LINES.items()}
    ports = {name: creators[name](cluster, name, tmp_path / name, primary="host1") for name in LINK_LINES}
    clients = {name: Client(scope, port) for name, port in ports.items()}
    assert {name: client.ask("") for name, client in clients.items()} == dict.fromkeys(clients, "1")
    cluster.control.wait_until_protected(120)
    signal_host(cluster, "host1")
    assert {name: client.ask("") for name, client in clients.items()} == dict.fromkeys(clients, "2")


def test_callbacks_with_an_allocator_that_maps_its_memory_are_refused(cluster, build):
    arena = "static char* arena = (char*)mmap(0, 1 << 20, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);"
    allocator = "#include <sys/mman.h>" + ALLOCATOR.replace("char* next =", f"{arena} char* next =")
    files = {"guest.cpp": "int answer() { return 1; }" + CALLBACK, "allocator.cpp": allocator}
    program = build(f"ccr-c++ -fno-builtin *.cpp {RUNTIME} -o program", files)
    assert "outside its image" in refusal(cluster, program)


def test_callbacks_are_found_in_a_library(scope, cluster, build):
    files = {
        "data.c": "int first_id; int answer() { return first_id; }" + CALLBACK,
        "start.c": "extern int first_id; void ccr_on_start() { first_id = 1000; }",
        "roots.c": ROOTS,
    }
    program = build(f"ccr-cc -c *.c; ar rc libapp.a *.o; ccr-cc libapp.a {RUNTIME} -o program", files)
    assert Client(scope, create(cluster, "app", program)).ask("") == "1000"
    assert "stays in place" in expect(cluster, 0, "upgrade", "app", "--check", "--", program)


def test_the_runtime_calls_none_of_a_guests_own_functions(scope, cluster, build):
    own = "".join(f"void {name}() {{ __builtin_trap(); }}" for name in ("clock_gettime", "setvbuf"))
    files = {"own.c": own, "guest.c": "int answer() { return 1; }" + CALLBACK}
    program = build(f"ccr-cc *.c {RUNTIME} -o program", files)
    assert Client(scope, create(cluster, "app", program)).ask("") == "1"


def test_the_runtime_needs_no_function_by_a_public_name(prefix):  # noqa: F811
    needed = run(["nm", "--undefined-only", "--just-symbols", prefix / "lib/libccr-guest.a"]).split()
    assert {name for name in needed if not name.startswith(("_", "ccr_"))} == {"stdout"}


NESTED = """
#include <threads.h>
int nest(void* unused) { int x = 7; int get() { return x; } int (*volatile call)() = get; return call(); }
int answer() {
  int result = nest(0);
#ifdef THREAD
  thrd_t thread;
  if (thrd_create(&thread, nest, 0) || thrd_join(thread, &result)) return -1;
#endif
  return result;
}
"""


def test_a_nested_function_runs(scope, cluster, build):
    for name, rest, flags in ("callback", CALLBACK, RUNTIME), ("server", SERVER, "-DTHREAD"):
        program = build(f"ccr-cc guest.c {flags} -o program", {"guest.c": NESTED + rest})
        port = (create_server if name == "server" else create)(cluster, name, program)
        assert Client(scope, port).ask("") == "7"


KEEPER = """
#include <ccr/guest.h>
#include <stdlib.h>
char globals[GLOBALS << 20];
static char** kept;
int answer() { return atoi(kept[1]); }
void ccr_on_start(int argc, char** argv) { kept = argv; }
void ccr_on_save(void) {}
void ccr_on_load(int argc, char** argv) { kept = argv; }
void ccr_on_save_roots(void) { ccr_save(&kept, sizeof kept); }
void ccr_on_load_roots(int argc, char** argv) {
  void* volatile optional = malloc(atoi(argv[1]) << 20);
  ccr_load(&kept, sizeof kept);
}
"""


def test_what_an_upgrade_in_place_keeps(scope, cluster, build, tmp_path):
    for name, size in ("small", 1), ("far-larger", 32):
        build(f"ccr-cc guest.c -DGLOBALS={size} {RUNTIME} -o {name}", {"guest.c": KEEPER + CALLBACK})
    create_app(cluster, 0, "--", tmp_path / "small", 12345)
    client = Client(scope, cluster.workload_ports[0])
    assert "stays in place" in expect(cluster, 0, "upgrade", "app", "--", tmp_path / "far-larger", 0)
    assert client.ask("") == "12345"
    assert "too little of its heap" in expect(cluster, 0, "upgrade", "app", "--", tmp_path / "small", 100)
    assert client.ask("") == "100"


DIALLER = """
#include <ccr/guest.h>
static ccr_conn dial;
int answer() { return (int)dial; }
__attribute__((constructor)) static void begin(int argc, char** argv) { dial = ccr_connect(argv[1]); }
"""


def test_a_new_programs_constructor_dials_with_a_new_id(scope, cluster, build):
    program = build(f"ccr-cc guest.c {RUNTIME} -o program", {"guest.c": DIALLER + ROOTS + CALLBACK})
    bank = f"localhost:{Bank(scope).port}"
    create_app(cluster, 0, "--connect", bank, "--", program, bank)
    client = Client(scope, cluster.workload_ports[0])
    assert client.ask("") == "1"
    expect(cluster, 0, "upgrade", "app", "--", program, bank, "again")
    assert client.ask("") == "2"


def test_an_upgrade_in_place_leaves_free_memory_in_one_piece(scope, cluster, build):
    source = """#include <stdlib.h>
        int answer() { void* volatile memory = malloc(MIB << 20); free(memory); return memory != 0; }"""
    script = f"ccr-cc guest.c {RUNTIME} -o program -DMIB="
    program = build(script + "33", {"guest.c": source + ROOTS + CALLBACK})
    client = Client(scope, create(cluster, "app", program))
    assert client.ask("") == "1"
    expect(cluster, 0, "upgrade", "app", "--", build(script + "40"))
    assert client.ask("") == "1"


def test_a_resize_in_place_copies_no_globals(scope, cluster, build):
    source = """#include <string.h>
        char table[64 << 20];
        void ccr_on_start(int argc, char** argv) { memset(table, 7, sizeof table); }
        int answer() { return table[0] + table[sizeof table - 1]; }"""
    program = build(f"ccr-cc guest.c {RUNTIME} -o program", {"guest.c": source + CALLBACK})
    client = Client(scope, create(cluster, "app", program, primary="host1"))

    def written():
        counters = Path(f"/proc/{cluster.process('host1')['pid']}/io").read_text()
        return int(counters.split("wchar:")[1].split()[0])

    cluster.control.wait_until_protected(120)
    before = written()
    assert "stays in place" in expect(cluster, 0, "resize", "app", "--memory", "128MiB")
    assert written() - before < 32 << 20
    assert client.ask("") == "14"
    cluster.control.wait_until_protected(120)
    cluster.control.verify("app")
