"""A guest sends 1 MB to 2,500 clients of one gateway, which all read at once. The control has 500."""
from lab import main
from much_output import parser, send_much


def scenario(lab, trigger):
    return send_much(lab, parser.parse_args(["--gateway", f"--clients={2500 if trigger else 500}"]))


main(scenario, hosts=3)
