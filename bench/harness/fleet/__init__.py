"""The parts of bench/fleet. Each machine runs its own share of one layout, and they talk only through ccr."""
