"""Runs a scenario against a vmesh cluster, and checks what the clients received."""
