#!/usr/bin/python3
"""DDL that evaluates functions or validates rows sees the whole of a cross-store transaction that its client has seen part of.
"""
import sys

sys.dont_write_bytecode = True
import halfway

halfway.run("new column", "new type", "validate", "validate check")
