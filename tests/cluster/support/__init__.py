"""Clients, checkers and cluster control for the tests in this directory."""
