"""A program with shared libraries does as with the plain compiler, and so does its guest, or that is refused.

Each case is a script that builds `program` with $CC. It has a SERVER, which says what `answer` gives.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.processes import run
from operating import NICE, Client, create_server, expect
from test_builds import SERVER, refusal
from test_compilers import ARCHIVERS, COMPILERS, prefix  # noqa: F401

PRELUDE = r"""
# library NAME SOURCES FLAGS: libNAME.a and libNAME.so, with a member for each part between bars.
library() {
  name=$1 rest="$2|" objects=; shift 2
  while [ -n "$rest" ]; do
    file=$name${#rest}; echo "${rest%%|*}" >$file.$KIND; rest=${rest#*|}
    $CC -w -fPIC $FLAGS -c $file.$KIND; objects="$objects $file.o"
  done
  rm -f lib$name.a; $AR ${ARCHIVE:-rc} lib$name.a $objects
  $CC -w -shared $FLAGS $objects -L. -Wl,-rpath,"$PWD" $STRIP "$@" -o lib$name.so
}
# program SOURCE FLAGS
program() {
  echo "$1" | cat - ../server.c >main.$KIND; shift
  $CC -w $FLAGS main.$KIND -L. -Wl,-rpath,"$PWD" "$@" -o program
}
in_cxx() { CC=$CXX KIND=cpp; }
KIND=c WEAK='__attribute__((weak))' EARLY='__attribute__((constructor)) static void'
SHOWN='__attribute__((visibility("default")))'
FEES='library fees "int fee() { return 1; }"'
USER='int fee(); int answer() { return fee(); }'
"""
ORDER = r"""in_cxx; step='extern int order; static int step = order = 10 * order +'
    mkdir 'c++ [x]'; cd c++*; cp ../../server.c ..
    library base "int order; $step 1;"
    library user "$step 2; int answer() { return order; } | $step 3;" -lbase
    program "$step 5; int answer(); [[gnu::constructor(101)]] void first() { order = 10 * order + 4; }" \
        -L"$PWD" -Wl,--gc-sections -lbase -luser
    mv program .."""
PRIVATE = r"""in_cxx; FLAGS="$FLAGS -fvisibility=hidden"
    rate() { echo "struct Rate { int value; Rate() : value($1) {} }; int rate() { return Rate().value; }"; }
    library fee "int rate(); $SHOWN int fee() { return rate(); } | $(rate 1)"
    library tax "int rate(); $SHOWN int tax() { return rate(); } | $(rate 2)"
    program "$(rate 3) int fee(), tax(); int answer() { return 100 * fee() + 10 * tax() + rate(); }" \
        "$PWD"/libfee.so "$PWD"/libtax.so"""
COUNTERS = r"""in_cxx; count='inline int count() { static int calls; return ++calls; }'
    counting() { library $1 "$count $SHOWN int $1() { return count(); }"; }
    FLAGS="$FLAGS $THEIRS" counting fee; FLAGS="$FLAGS $THEIRS" counting tax
    program "$count int fee(), tax(); int answer() {
        static int own = count(), first = fee(), second = tax(); return 100 * own + 10 * first + second; }" \
        -lfee -ltax $OWN"""
HIDDEN = "=-fvisibility=hidden;"
UNUSED = """library fees "int rate; int fee() { return rate; }"
    library unused "extern int rate; $EARLY begin() { rate = 5; }"
    """
OVERRIDDEN = """library fees "int rate(); int fee() { return rate(); } | int rate() { return 1; } $MORE" $LINK
    program "int rate() { return 2; } int fee(); int answer() { return 10 * rate() + fee(); }" -lfees $OWN"""
TWICE = """library one "int rate(); int one() { return $MORE 0; } | int rate() { return 1; }" $ONE
    library two "int rate(); int two() { return rate(); } | int rate() { return 2; }" $TWO
    program "int one(), two(); int answer() { return one() + two(); }" -lone -ltwo"""
VERSIONS = """echo 'ONE { *; };' >one; echo 'TWO { *; };' >two
    ONE=-Wl,--version-script=one TWO=-Wl,--version-script=two MORE='10 * rate() +';"""
WEAK = """library fees "int other() { return 0; } int fee() { return 2; } $MORE"
    program "$WEAK int fee() { return 1; } int other(); int answer() { return fee() + other(); }" -lfees"""
CALLED = "MORE='| int fee(); int twice() { return 2 * fee(); }';"
POINTED_TO = "MORE='| int fee(); int (*later)() = fee;';"
LOOK_UP = r"""library fees "int tax() { return 2; } | int fee() { return 0; } __thread int local;"
    program '#include <dlfcn.h>
        int fee(); int own() { return 1; }
        int call(void* in, char* name) { int (*found)() = dlsym(in, name); return found ? found() : 9; }
        int answer() {
          return fee() + 100 * call(RTLD_DEFAULT, "own") + 10 * call(dlopen(0, RTLD_NOW), "tax") +
                 call(RTLD_DEFAULT, "absent");
        }' -D_GNU_SOURCE -lfees """
WEAK_IN_BOTH = """in_cxx; library fees "$WEAK int rate() { return 1; } int fee() { return rate(); }"
    program "$WEAK int rate() { return 2; } $USER" -c -fPIC; mv program main.o
    $CC $FLAGS -Wl,--no-as-needed,-rpath,. -L. -lfees main.o -o program"""
HIDDEN_RATES = r"""in_cxx; FLAGS="$FLAGS -fvisibility-inlines-hidden"
    rate() { echo "inline int rate() { return $1; }
        int $2() { int (*volatile call)() = rate; return call(); }"; }
    library fee "$(rate 1 fee)"; library tax "$(rate 2 tax)"
    program "$(rate 3 own) int fee(), tax(); int answer() { return 100 * fee() + 10 * tax() + own(); }" \
        -lfee -ltax"""
# The program's own `rate` leaves no symbol behind.
VANISHING = """in_cxx; library fees "$KEPT int rate() { return 1; } int fee() { return rate(); } $MORE"
    FLAGS="$OWN -fvisibility=hidden"
    program "$WEAK int rate() { return 2; } int fee(); int answer() { return 10 * rate() + fee(); }" -lfees"""
CLASS = """in_cxx; base='struct Fee { virtual int get() { return 1; } virtual ~Fee() {} };'
    FLAGS='-O1 -flto' library fees "$base Fee* make() { return new Fee; }"
    program "$base Fee* make(); int answer() { return make()->get() + (new Fee)->get(); }" -lfees"""
COUNTING_MALLOC = """program '#include <stdio.h>
    #include <stdlib.h>
    #include <string.h>
    int calls;
    #ifdef __cplusplus
    #define NEW (new int)
    extern "C" {
    #endif
    void* __real_malloc(size_t);
    void* __wrap_malloc(size_t size) { return ++calls, __real_malloc(size); }
    #ifdef __cplusplus
    }
    #else
    #define NEW malloc(1)
    #endif
    int answer() {
      int before = calls;
      char* text;
      void* volatile kept = NEW;
      asprintf(&text, "%p", kept), kept = strdup(text), kept = malloc(1);
      return calls - before;
    }' -D_GNU_SOURCE -Wl,--wrap=malloc """
LTO = "FLAGS='-O2 -flto';"
PLAIN = 'eval $FEES; program "$USER" -lfees'

ALIKE = {
    "constructors": (ORDER, "12345"),
    "private-names": (PRIVATE, "123"),
    "as-needed": (UNUSED + 'program "$USER" -Wl,--as-needed -lfees -lunused', "0"),
    "not-as-needed": (UNUSED + 'program "$USER" -Wl,--no-as-needed -lfees -lunused', "5"),
    "unneeded-without-archive": (UNUSED + 'rm libunused.a; program "$USER" -lfees -lunused', "0"),
    "overridden": (OVERRIDDEN, "22"),
    "symbolic": ("LINK=-Wl,-Bsymbolic;" + OVERRIDDEN, "21"),
    "twice": (TWICE, "1"),
    "weak-and-uncalled": (WEAK, "1"),
    "weak-in-the-library": (
        """library fees "$WEAK int rate() { return 1; } int fee() { return rate(); }"
        program "int rate() { return 2; } $USER" -lfees""",
        "2",
    ),
    "weak-in-both": (WEAK_IN_BOTH, "2"),
    "weak-in-both-in-sections": ("FLAGS=-ffunction-sections;" + WEAK_IN_BOTH, "2"),
    "weak-reference": (
        'program "$WEAK char* zlibVersion(); int answer() { return !!zlibVersion; }" -Wl,--no-as-needed -lz',
        "1",
    ),
    "parts-of-others-in-the-program": (
        """library fees "int rate = 1; int fee() { return rate; }"
        program "extern int rate; extern char** environ; int fee(), atexit(int (*)());
            int answer() { rate += !!environ + !atexit(fee); return fee(); }" -lfees""",
        "3",
    ),
    "dlsym": (LOOK_UP + "-rdynamic", "129"),
    "dlsym-of-no-export": (LOOK_UP, "929"),
    "old-version": (
        """echo 'V1 { global: fee; local: *; }; V2 { fee; } V1;' >map
        library fees 'int old() { return 1; } int new() { return 2; }
            asm(".symver old, fee@V1; .symver new, fee@@V2");' -Wl,--version-script=map
        program "$USER" -lfees""",
        "2",
    ),
    "retired-name": (
        """echo 'V1 { global: fee; old_fee; local: *; };' >map; eval $FEES
        echo 'int fee() { return 1; } asm(".symver fee, old_fee@V1");' >shared.c
        $CC -shared -fPIC shared.c -Wl,--version-script=map -o libfees.so; touch libfees.a
        program "$USER" -lfees""",
        "1",
    ),
    "script": (
        """eval $FEES; mv libfees.so libfees.so.1; echo "INPUT(libfees.so.1)" >libfees.so
        program "$USER" -lfees""",
        "1",
    ),
    "response-file": ('eval $FEES; echo -l:libfees.so >more; program "$USER" @more -s -fuse-ld=gold', "1"),
    "library-in-cxx": (
        """(in_cxx; library fees 'extern "C" int fee() { try { throw 1; } catch (int one) { return one; } }')
        program "$USER" -lfees""",
        "1",
    ),
    "lto": (LTO + PLAIN, "1"),
    "thin": ("ARCHIVE=rcT;" + PLAIN, "1"),
    "thin-private-names": ("ARCHIVE=rcT;" + PRIVATE, "123"),
    "inline-variable-of-the-program": (f"OWN{HIDDEN} {COUNTERS}", "112"),
    "thin-inline-variable": (f"ARCHIVE=rcT THEIRS{HIDDEN} {COUNTERS}", "111"),
    "lto-inline-variable": (LTO + COUNTERS, "123"),
    "lto-hidden-inline-variable": (f"{LTO} STRIP=-s THEIRS{HIDDEN} {COUNTERS}", "111"),
    "lto-inline-variable-of-the-program": (f"{LTO} OWN{HIDDEN} {COUNTERS}", "112"),
    "lto-hidden-inline-functions": (LTO + HIDDEN_RATES, "123"),
    "lto-private-names": (LTO + PRIVATE, "123"),
    "lto-constructors": (LTO + ORDER.replace(" | $step 3;", ""), "1245"),
    "lto-class": (CLASS, "2"),
    "vanishing": ("KEPT=$WEAK OWN='-O2 -flto';" + VANISHING, "21"),
    "wrapped-malloc": (COUNTING_MALLOC, "2"),
    "wrapped-malloc-in-cxx": ("in_cxx;" + COUNTING_MALLOC, "1"),
    "wrapped-malloc-with-libstdcxx": (f"in_cxx; {COUNTING_MALLOC} -static-libstdc++", "2"),
}

NEWER = "eval $FEES; echo 'int fee() { return 2; }' >new.c; mkdir new; $CC -fPIC -shared new.c -o"
CLASH = "multiple definition of `rate"
REFUSED = {
    "weak": (CALLED + WEAK, "name fee is defined twice"),
    "weak-lto": (LTO + POINTED_TO + WEAK, "name fee is defined twice"),
    "weak-beside-libc": (
        """program "$WEAK int getopt(int count, char* const* words, const char* letters) { return 7; }
            int getopt_long(); void* kept = getopt_long; int answer() { return getopt(0, 0, 0); }" """,
        "name getopt is defined twice",
    ),
    "hidden": ("OWN=-fvisibility=hidden;" + OVERRIDDEN, "name rate is defined twice"),
    "versions": (VERSIONS + TWICE, "name rate is defined twice"),
    "weak-in-both-by-lto": (LTO + WEAK_IN_BOTH, "name _Z4ratev is defined twice"),
    "vanishing": ("OWN='-O2 -flto';" + VANISHING, "name _Z4ratev is defined twice"),
    "init": (
        """library fees "int rate; void begin() { rate = 1; } int fee() { return rate; }" -s -Wl,-init,begin
        program "$USER" -lfees""",
        "./libfees.so was linked with -init",
    ),
    "init-of-the-program": (
        'program "int rate; void begin() { rate = 1; } int answer() { return rate; }" -Wl,-init,begin',
        "it was linked with -init",
    ),
    **{
        f"defsym-{name}": (
            f"""library fees "int fee() {{ return 1; }} int rate() {{ return 2; }}" {flags}
            program "$USER" -lfees""",
            "./libfees.so was linked with --defsym",
        )
        for name, flags in [("alias", "-Wl,--defsym=fee=rate"), ("over-libc", "-Wl,--defsym=rand=rate")]
    },
    "wrapped-in-the-library": (
        """library fees "int rate(); int fee() { return rate(); } | int rate() { return 1; } |
            int __wrap_rate() { return 2; }" -Wl,--wrap=rate
        program "$USER" -lfees""",
        "./libfees.so was linked with --wrap=rate",
    ),
    "overridden-with-a-constructor": ('MORE="| $EARLY begin() {}";' + OVERRIDDEN, CLASH),
    "wrapped": (
        """library fees "int rate(); int fee() { return rate(); } | int rate() { return 1; }"
        program "int __wrap_rate() { return 2; } $USER" -Wl,--wrap=rate -lfees""",
        "--wrap=rate also catches the calls within ./libfees.so",
    ),
    "wrapped-clock": (
        """program "long time(), __real_time(); long __wrap_time(long* copy) { return __real_time(copy); }
            int answer() { return time(0) > 0; }" -Wl,--wrap=time""",
        "its --wrap=time would go past",
    ),
    "shared-section": (
        """entry='__attribute__((section("rates"), used)) static int entry;'
        library fees "$entry extern int __start_rates[], __stop_rates[];
            int fee() { return __stop_rates - __start_rates; }"
        program "$entry $USER" -lfees""",
        "by __start_rates, also the section of the program",
    ),
    "unnamed": (
        UNUSED + """library user "int fee(); int answer() { return fee(); }" -Wl,--no-as-needed -lunused
        program "int answer();" -luser -lfees""",
        "loads the shared library libunused.so",
    ),
    "no-archive": (
        f"""{NEWER} new/libfees.so; mkdir old; mv libfees.* old
        LIBRARY_PATH=new:old program "$USER" -lfees -Wl,-rpath,new""",
        "new/libfees.so. Build a .a",
    ),
    "another-version": (f'{NEWER} libfees.so.2; program "$USER" -l:libfees.so.2', "another version"),
    "not-for-a-pie": (
        """library fees "int rate = 1; int fee() { return rate; } int* at() { return &rate; }"
        $CC -fno-pic -c fees*.c; $AR rc libfees.a fees*.o; program "$USER" -lfees""",
        "could not link the program itself with ./libfees.a",
    ),
}
FOR_CLANG = {"constructors", "private-names", "as-needed", "dlsym", "lto", "weak-lto", "lto-private-names"}
FOR_CLANG |= {"inline-variable-of-the-program", "lto-inline-variable", "lto-hidden-inline-variable"}
FOR_CLANG |= {"lto-hidden-inline-functions", "lto-class", "vanishing", "weak-in-both-in-sections"}


@pytest.fixture
def builder(prefix, tmp_path):  # noqa: F811
    (tmp_path / "server.c").write_text(SERVER)

    def build(name, script, compiler="gcc", with_ccr=True):
        """Returns the program, what it answers by itself, and what its build printed."""
        (folder := tmp_path / name).mkdir()
        settings = dict(zip(("CCR_CC", "CCR_CXX"), COMPILERS[compiler]), AR=ARCHIVERS[compiler])
        drivers = [prefix / "bin/ccr-cc", prefix / "bin/ccr-c++"] if with_ccr else COMPILERS[compiler]
        settings.update(zip(("CC", "CXX"), drivers))
        command = [*NICE, "bash", "-ec", PRELUDE + script]
        done = subprocess.run(command, cwd=folder, env=os.environ | settings, capture_output=True, text=True)
        assert done.returncode == 0, f"{name}: {done.stderr}"
        return folder / "program", run(["env", "-C", folder, "./program", "alone"]), done.stderr

    return build


def build_all(builder, cases, compiler):
    """Yields each case's name, program, answer and expectation. The plain compiler's answers alike."""

    def build(name):
        script, expected = cases[name]
        program, alone, _ = builder(name, script, compiler)
        assert alone == builder(f"{name}-plain", script, compiler, with_ccr=False)[1], name
        return name, program, alone, expected

    with ThreadPoolExecutor(2) as pool:
        yield from pool.map(build, [name for name in cases if compiler == "gcc" or name in FOR_CLANG])


def ask_workload(scope, cluster, program):
    answer = Client(scope, create_server(cluster, "app", program)).hear()
    expect(cluster, 0, "delete", "app", "--yes")
    return answer


@pytest.mark.parametrize("compiler", COMPILERS)
def test_the_guest_answers_alike(scope, cluster, builder, compiler):
    for name, program, alone, expected in build_all(builder, ALIKE, compiler):
        assert [alone, ask_workload(scope, cluster, program)] == [expected] * 2, name


@pytest.mark.parametrize("compiler", COMPILERS)
def test_a_guest_that_would_not_is_refused(cluster, builder, compiler):
    for name, program, _, reason in build_all(builder, REFUSED, compiler):
        assert reason in refusal(cluster, program), name


def test_the_program_runs_the_archive_too(scope, cluster, builder):
    script = f'{NEWER} libfees.so; program "$USER" -lfees'
    program, alone, printed = builder("stale", script)
    assert printed == "ccr-cc: linked ./libfees.a in place of libfees.so, as in the guest\n"
    assert [alone, ask_workload(scope, cluster, program)] == ["1", "1"]


def test_an_archive_that_changes_during_the_link_is_refused(cluster, builder):
    script = r"""eval $FEES; printf '#!/bin/sh\ntouch libfees.a; exec "$@"' >toucher; chmod +x toucher
        program "$USER" -lfees -wrapper ./toucher"""
    assert "libfees.a changed while it was linked" in refusal(cluster, builder("racing", script)[0])


def test_a_program_that_its_build_has_left_behind_is_refused(scope, cluster, builder):
    """Meson links a program again only if its library's exports change."""
    script = """eval $FEES; program "$USER" -lfees; release() { mkdir $1; cp program libfees.so $1; }
        release first; library fees "int fee() { return 2; }"
        release stale; release stripped; strip stripped/*"""
    folder = builder("rebuilt", script)[0].parent
    for place in ".", "stale", "stripped":
        assert "libfees.so has changed" in refusal(cluster, folder / place / "program"), place
    assert ask_workload(scope, cluster, folder / "first/program") == "1"


def test_so_is_one_that_was_linked_before_its_archive(cluster, builder):
    script = f"""{NEWER} libfees.so; program "$USER" -lfees
        $CC -fPIC -c new.c; rm libfees.a; $AR rc libfees.a new.o"""
    assert "libfees.a has changed" in refusal(cluster, builder("early", script)[0])
