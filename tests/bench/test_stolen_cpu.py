"""When the gate starts its tests, on a machine whose clock and CPU are made up."""

import pytest
from stolen_cpu import WINDOW_SECONDS, Starts

TESTS, DEADLINE = 100, 1000


class Machine:
    def __init__(self, stolen_share):
        self._stolen_share = stolen_share
        self._now = self._stolen = 0

    def time(self):
        return self._now

    def sleep(self, seconds):
        self._stolen += 32 * seconds * self._stolen_share(self._now)
        self._now += seconds

    def cpu(self):
        return 32 * self._now, self._stolen


def start_times(folder, stolen_share, deadline=DEADLINE):
    machine = Machine(stolen_share)
    starts = Starts(folder / "starts", TESTS, deadline, machine, machine.cpu)
    for _ in range(TESTS):
        starts.await_turn()
        yield machine.time()
        machine.sleep(1)


def test_a_calm_machine_holds_tests_only_until_it_has_been_measured(tmp_path):
    assert list(start_times(tmp_path, lambda _: 0.05))[-1] < TESTS + WINDOW_SECONDS


def test_no_test_is_held_past_the_deadline(tmp_path):
    assert list(start_times(tmp_path, lambda _: 0.6, deadline=-1)) == list(range(TESTS))


def test_a_machine_that_stays_starved_spreads_its_tests_until_the_deadline(tmp_path):
    times = list(start_times(tmp_path, lambda _: 0.6))
    assert times[2:] == pytest.approx(list(range(0, DEADLINE, DEADLINE // TESTS))[2:], abs=WINDOW_SECONDS)


def test_saved_time_sits_out_bad_minutes(tmp_path):
    times = list(start_times(tmp_path, lambda now: 0.6 * (50 <= now < 350)))
    assert not [time for time in times if 50 + WINDOW_SECONDS < time < 350]
    assert times[-1] < 300 + TESTS + 2 * WINDOW_SECONDS
