"""The parts of tests/ops/archive_soak."""
