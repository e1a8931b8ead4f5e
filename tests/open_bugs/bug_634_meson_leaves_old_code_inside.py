"""A workload answers as its program does by itself.

A library is renewed with no new link of the program, and both are installed.
Trigger: the install strips the library.
"""

from lab import main, sh
from library_lib import compare, link, make_library


def scenario(lab, trigger):
    make_library(lab, 1)
    link(lab)
    make_library(lab, 2)
    sh("install", *["--strip"] * trigger, "-Dt", "installed", "server", "libfees.so", cwd=lab.dir, check=True)
    return compare(lab, lab.dir / "installed/server")


main(scenario)
