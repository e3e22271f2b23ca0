#!/usr/bin/python3
"""A cascade within one store gives a parent back while it waits for a new child in another."""
from removals import judge

judge("DELETE FROM users", "DELETE FROM firms")
