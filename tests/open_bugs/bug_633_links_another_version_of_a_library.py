"""A workload answers as its program does by itself.

Trigger: before the link, a library's `.so` file is renewed, and its `.a` file is not.
"""

from lab import main
from library_lib import compare, link, make_library


def scenario(lab, trigger):
    make_library(lab, 1)
    make_library(lab, 2, with_archive=not trigger)
    return compare(lab, link(lab))


main(scenario)
