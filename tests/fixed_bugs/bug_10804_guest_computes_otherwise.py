"""U22: a guest runs the same code as its program, or `create` refuses it with the cause.

Trigger: one library's .so is linked with `--defsym`, and two others export an inline function of one name
that differs. In the control the alias is in the source, and the inline functions are the same."""

from guest_lib import Line, Refused, SERVER, build, create, play
from lab import say


MAIN = (
    "#include <stdio.h>\n%s\nconst char* answer(const char* line) { static char text[64]; sprintf(text,"
    ' "%%d", %s); return text; }\n'
)
FEES = "int new_fee(void) { return 2; }\nint fee(void) { return OLD; }\n"
INLINE = (
    '__attribute__((noinline)) inline int rate() { return RATE; }\nextern "C" int NAME() { return rate(); }\n'
)


def scenario(lab, trigger):
    alias, old, second = ("-Wl,--defsym=fee=new_fee", 1, 2) if trigger else ("", 2, 1)
    build(
        lab,
        f"""cc -O1 -c -fPIC -DOLD={old} fees.c; ar rcs libfees.a fees.o; cc -shared fees.o {alias} -o libfees.so
                   c++ -c -fPIC -DRATE=1 -DNAME=a inline.cpp -o a.o; c++ -c -fPIC -DRATE={second} -DNAME=b inline.cpp -o b.o
                   for l in a b; do ar rcs lib$l.a $l.o; done
                   c++ -shared a.o -o liba.so; c++ -shared b.o -o libb.so; mkdir own; cp liba.* libb.a own
                   c++ -shared b.o -Wl,-Bsymbolic-functions -o own/libb.so""",  # noqa: E501
        {
            "fees.c": FEES,
            "inline.cpp": INLINE,
            "alias.c": MAIN % ("int fee(void);", "fee()") + SERVER,
            "two.c": MAIN % ("int a(void), b(void);", "10 * a() + b()") + SERVER,
        },
    )
    ways = {
        "--defsym": "alias.c -L. -lfees -Wl,-rpath,$PWD",
        "inline functions": "two.c -L. -la -lb -Wl,-rpath,$PWD",
        "inline functions, in the other order": "two.c -L. -lb -la -Wl,-rpath,$PWD",
        "inline functions and -Bsymbolic-functions": "two.c -Lown -la -lb -Wl,-rpath,$PWD/own",
    }
    wrong = []
    for index, (way, flags) in enumerate(ways.items()):
        usual = build(lab, f"cc {flags} -o usual; ./usual x")
        try:
            alone = build(lab, f"ccr-cc {flags} -o g{index} 2>log; ./g{index} x")
            create(lab, f"g{index}", name=f"g{index}", port=f"{9000 + index}:7000")
        except Refused as why:
            say(way, "is refused:", why, (lab.dir / "log").read_text())
            assert trigger or "symbolic" in way
            continue
        served = Line(9000 + index)()
        say(way, usual, alone, served)
        if not usual == alone == served:
            wrong.append(
                f"with {way} the program answers {usual} if cc links it, {alone} if ccr-cc does, and"
                f" {served} as a workload"
            )
    return "; ".join(wrong)


play(scenario)
