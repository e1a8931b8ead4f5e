"""What the scripts about shared libraries share: a server that answers with its library's version."""

from lab import sh
from posix_lib import Line, build, on_linux

SERVER = r"""
int version(void);
static void setup(int argc, char** argv) {}
static void handle(int fd, char* line) { reply(fd, "%d", version()); }
"""


def make_library(lab, version, with_archive=True):
    (lab.dir / "fees.c").write_text(f"int version(void) {{ return {version}; }}")
    script = "cc -fPIC -c fees.c; cc -shared fees.o -o libfees.so" + "; ar rc libfees.a fees.o" * with_archive
    sh("sh", "-ec", script, cwd=lab.dir, check=True)


def link(lab):
    return build(lab, SERVER, f"-L{lab.dir}", "-lfees", "-Wl,-rpath,$ORIGIN")


def compare(lab, program):
    """A refusal that names the library is as good as the same answer."""
    code, text = lab.ccr("create", "app", "--memory", "64MiB", "--port", 9000, "--", program, 9000)
    if code != 0:
        assert "libfees" in text, text
        return None
    alone, served = on_linux(lab, program)("?"), Line()("?")
    return alone != served and f"the program has version {alone} of its library, and its workload {served}"
