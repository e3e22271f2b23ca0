#!/usr/bin/python3
"""A cancel from a direct connection is lost while a statement waits for its cut. Breaks T1."""
from cancelled import run

run([0], at_gate=True)
