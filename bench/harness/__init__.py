"""Starts ccr clusters, loads them, breaks them and measures them: the parts of the benchmarks and the demo.

Whatever must be undone is registered on a contextlib.ExitStack, called the scope.
"""
