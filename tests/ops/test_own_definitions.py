"""A guest's own definition wins, for each function that ccr would replace.

Each guest answers a line with `own`, or with the name of a function whose call went elsewhere.
"""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import run
from operating import NICE, Client, create
from test_compilers import ARCHIVERS, COMPILERS, build_guest, driver, prefix  # noqa: F401

# Those by which the runtime starts, and one that only libc's assert_perror calls.
LIBCS_PRIVATE = {"__libc_start_main", "_dl_early_allocate", "__assert_fail_base"}
# A static link refuses a second definition of these, since it needs their objects for other functions.
REFUSED = re.compile("^exit$|locale|ios_base|^_ZNSi7getline")
WEAK_IN_MALLOC = ["valloc", "pvalloc", "memalign", "posix_memalign", "malloc_usable_size", "mallopt"]

# libc calls these as it starts, so they must work. They write state, which the runtime must not let them do.
WORKING = {
    "mempcpy": "for (long i = 0; i < size; ++i) to[i] = from[i]; return (char*)to + size;",
    "memcpy": "own_mempcpy(to, from, size);",
    "memmove": "if (to < from) own_memcpy(to, from, size); else while (size--) to[size] = from[size];",
    "memset": "while (size--) to[size] = (char)(long)from;",
}
GUEST = r"""
#include <ccr/guest.h>
#include "own.h"
volatile int calls[999];
static const char* volatile outcome = "own\n";
void ccr_on_data(ccr_conn conn, const void* data, size_t length) {
  static char text[64];
  %s
  for (length = 0; outcome[length]; ++length) continue;
  ccr_send(conn, outcome, length);
}
"""


def replaced(prefix):  # noqa: F811
    files = [prefix / "lib/pkgconfig/ccr-guest.pc", *prefix.glob("lib/ccr/ccr-lib*.flags")]
    names = {name for file in files for name in re.findall(r"--wrap=(\w+)", file.read_text())}
    assert {"snprintf", "qsort", "memcpy", "_ZSt8to_charsPcS_d"} <= names
    return sorted(name for name in names - LIBCS_PRIVATE if not REFUSED.search(name))


def build(prefix, compiler, flags, names, program):  # noqa: F811
    """A guest that defines those functions and calls each. Its name ends with where they are."""
    folder = program.with_suffix(".d")
    folder.mkdir()
    header, own, checks = "extern volatile int calls[999];\n", '#include "own.h"\n', ""
    for index, name in enumerate(names):
        head = f"void* own_{name}(volatile char* to, const char* from, long size)"
        body = WORKING.get(name, "")
        header += f'__attribute__((noinline)) {head} __asm__("{name}");\n'
        own += f"{head} {{ calls[{index}] = calls[{index}] + 1; {body} return (char*)to; }}\n"
        checks += f'calls[{index}] = 0; own_{name}(text, "", 1);\n'
        checks += f'if (!calls[{index}]) outcome = "{name}\\n";\n'
    header += 'void* own_mempcpy(volatile char*, const char*, long) __asm__("mempcpy");\n'
    (folder / "own.h").write_text(header)
    (folder / "own.cpp").write_text(own)
    (folder / "guest.cpp").write_text(GUEST % checks + (own if program.name.endswith("same") else ""))
    inputs = [] if program.name.endswith("same") else [folder / "own.cpp"]
    if program.name.endswith("library"):
        run([*NICE, *driver(prefix, compiler), *flags, "-c", *inputs, "-o", folder / "own.o"], 300)
        run([ARCHIVERS[compiler], "rcs", folder / "libown.a", folder / "own.o"])
        inputs = [folder / "libown.a"]
    return build_guest(prefix, compiler, [*flags, folder / "guest.cpp", *inputs], program)


def check(scope, cluster, programs):
    for program in programs:
        client = Client(scope, create(cluster, program.name, program))
        assert [client.ask("?"), client.ask("?")] == ["own", "own"], program.name
        cluster.control.verify(program.name)


@pytest.mark.parametrize("compiler", COMPILERS)
def test_each_wins_wherever_it_is_defined(scope, cluster, prefix, tmp_path, compiler):  # noqa: F811
    names = replaced(prefix) + WEAK_IN_MALLOC
    ways = {"plain": ["-O2", "-Wl,--gc-sections"], "lto": ["-O2", "-flto"]}

    def make(name):
        return build(prefix, compiler, ["-fno-builtin", *ways[name.split("-")[0]]], names, tmp_path / name)

    with ThreadPoolExecutor(2) as pool:
        cases = [f"{way}-{place}" for way in ways for place in ("same", "other", "library")]
        check(scope, cluster, list(pool.map(make, cases)))


def test_each_links_alone(scope, cluster, prefix, tmp_path):  # noqa: F811
    """The original of one function must not bring in libc's definition of another."""

    def make(name):
        program = tmp_path / f"{name.strip('_').replace('_', '-')}-library"
        return build(prefix, "gcc", ["-fno-builtin"], [name], program)

    names = [name for name in replaced(prefix) if name[0] != "_" and name != "memmove"] + ["__assert_fail"]
    with ThreadPoolExecutor(2) as pool:
        programs = dict(zip(names, pool.map(make, names)))
    check(scope, cluster, [programs[name] for name in ("memcpy", "qsort", "snprintf")])


ALLOCATOR = r"""
#include <cstring>
alignas(16) static char arena[1 << 20];
static unsigned long used;
extern "C" void* malloc(unsigned long size) {
  char* next = arena + used;
  used += (size + 15) & -16;
  return size == 77 ? std::strcpy(next, "own\n") : next;
}
extern "C" void* calloc(unsigned long count, unsigned long size) { return malloc(count * size); }
extern "C" void* realloc(void* old, unsigned long size) {
  return std::memmove(malloc(size), old, old ? size : 0);
}
extern "C" void free(void*) {}
"""
SPECIALIZATION = r"""
const char* find() asm("_ZNKSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE5rfindEcm");
const char* find() { return "own\n"; }
"""
ASKER = r"""
#include <ccr/guest.h>
#include <string>
void ccr_on_data(ccr_conn conn, const void*, size_t) { ccr_send(conn, (const char*)%s, 4); }
"""


def test_a_library_wins_that_nothing_else_brings_in(scope, cluster, prefix, tmp_path):  # noqa: F811
    flags = run(["pkg-config", "--cflags", "--libs", prefix / "lib/pkgconfig/ccr-guest.pc"]).split()
    library, instrumenting = tmp_path / "libown.a", driver(prefix, "gcc")
    cases = {
        "malloc-first": (instrumenting, ALLOCATOR, "malloc(77)", [library, *flags]),
        "malloc-last": (instrumenting, ALLOCATOR, "malloc(77)", [*flags, library]),
        "plain-malloc-last": (["c++"], ALLOCATOR, "malloc(77)", [*flags, library]),
        "template": (instrumenting, SPECIALIZATION, "std::string().rfind('x')", [library, *flags]),
    }
    for name, (compiler, own, call, libraries) in cases.items():
        (tmp_path / "own.cpp").write_text(own)
        (tmp_path / "guest.cpp").write_text(ASKER % call)
        run(["c++", "-fno-builtin", "-c", tmp_path / "own.cpp", "-o", tmp_path / "own.o"])
        run(["ar", "rcs", library, tmp_path / "own.o"])
        run([*NICE, *compiler, tmp_path / "guest.cpp", *libraries, "-o", tmp_path / name], 300)
    check(scope, cluster, [tmp_path / name for name in cases])
