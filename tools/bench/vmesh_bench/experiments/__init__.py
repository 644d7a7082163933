"""Measurements that need more than a scenario: `vmesh-bench measure`."""
