"""A library keeps an older name of a function in its .so file alone, by `.symver` in its source, as libxcrypt
does. The server does not use that name. Trigger: `create` refuses it for --defsym, which was never given. The
control's library has no older name."""
from guest_lib import Line, Refused, SERVER, build, create, play


LIBRARY = r"""
int fee(void) { return 2; }
#ifdef SHARED
__asm__(".symver fee, old_fee@V1");
#endif
"""
MAIN = 'int fee(void);\nconst char* answer(const char* line) { return fee() == 2 ? "right" : "wrong"; }\n'


def scenario(lab, trigger):
    build(
        lab,
        f"""cc -c fees.c; ar rcs libfees.a fees.o
            cc -shared -fPIC {"-DSHARED" * trigger} fees.c -Wl,--version-script=names -o libfees.so
            ccr-cc main.c -L. -lfees -Wl,-rpath,$PWD -o g""",
        {"fees.c": LIBRARY, "names": "V1 { global: fee; old_fee; local: *; };\n", "main.c": MAIN + SERVER},
    )
    try:
        create(lab, "g", port="9000:7000")
    except Refused as why:
        return f"a sound library is refused: {why}"
    assert Line()("x") == "right"


play(scenario)
