"""The checker passes a sound record, and catches each way of doctoring it."""

import pytest
from fault_run.checker import breaches
from fault_run.record import Acceptance, Exchange, Outage, Record, Reply, Resync, Sample


def sample(at, term, primary, standby, witness="c"):
    row = dict(name="chain", state="protected", term=term, primary=primary, standby=standby, witness=witness)
    return Sample(at, at + 0.1, row)


def sound_record():
    """Host a dies at 10, b takes over, and a returns at 20 and becomes the standby at 25."""
    links = [0, 101, 102, 103]
    replies = [Reply(n, n, links[n - 1], links[n], n * 10**9, links[n - 1], 0, "-") for n in (1, 2, 3)]
    return Record(
        exchanges=[Exchange(reply.id, reply.id - 1, reply.id, reply.id + 0.1, reply) for reply in replies],
        samples=[sample(5, 1, "a", "b"), sample(30, 2, "b", "a")],
        acceptances=[Acceptance("gateway0", "chain", 1, "a"), Acceptance("gateway0", "chain", 2, "b")],
        resyncs=[Resync(25, "chain", "a")],
        outages=[Outage("a", 10, forgets=True, end=20)],
    )


def change_last_reply(**fields):
    return lambda record: vars(record.exchanges[-1].reply).update(fields)


def accept(gateway, term, host):
    return lambda record: record.acceptances.append(Acceptance(gateway, "chain", term, host))


DOCTORINGS = {
    "two replies have number": change_last_reply(number=2),
    "does not follow": change_last_reply(previous=7),
    "clock went back": change_last_reply(clock=1),
    "+60.0 s off": change_last_reply(clock=63 * 10**9),
    "had forgotten": change_last_reply(recalled=7),
    "damaged memory": change_last_reply(damaged=1),
    "got the reply to": change_last_reply(id=2),
    "4 replies to 3 requests": change_last_reply(number=4),
    "two primaries": accept("gateway1", 2, "a"),
    "went back to term": accept("gateway0", 1, "a"),
    "protected on": lambda record: record.samples.append(sample(40, 2, "b", None)),
    "while a was down": lambda record: record.samples.insert(1, sample(15, 1, "a", "b")),
    "before a was resynced": lambda record: record.samples.insert(1, sample(22, 2, "b", "a")),
    "was lost": lambda record: record.exchanges.append(Exchange(4, 3, 4, 4.1)),
}


def test_a_sound_record_passes():
    assert breaches(sound_record()) == []


@pytest.mark.parametrize("words", DOCTORINGS)
def test_a_doctored_record_is_caught(words):
    record = sound_record()
    DOCTORINGS[words](record)
    assert words in "\n".join(breaches(record))
