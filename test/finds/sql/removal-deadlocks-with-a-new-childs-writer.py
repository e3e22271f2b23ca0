#!/usr/bin/python3
# Expected to fail.
"""A function's delete, or one at REPEATABLE READ, keeps its parent while it waits for a new child."""
from removals import judge

judge("SELECT purge()", "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM users")
