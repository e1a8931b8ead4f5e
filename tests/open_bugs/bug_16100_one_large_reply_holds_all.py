"""One callback sends 440 MB to a client that reads at once. In the control it sends 4 MB."""
from lab import main
from much_output import parser, send_much


def scenario(lab, trigger):
    flags = f"--clients 1 --each --blocks {11000 if trigger else 100} --longest-wait 1"
    return send_much(lab, parser.parse_args(flags.split()))


main(scenario, hosts=0)
