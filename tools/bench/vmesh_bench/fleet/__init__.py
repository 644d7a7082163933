"""Starts, loads and checks a cluster of many nodes per host (docs/fleet.md)."""
