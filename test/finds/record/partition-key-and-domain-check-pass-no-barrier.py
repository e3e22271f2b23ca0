#!/usr/bin/python3
"""A foreign key of one partition, and a domain's check that reads a table, see the whole of a cross-store transaction that the
client has seen part of.
"""
import sys

sys.dont_write_bytecode = True
import halfway

halfway.run("child in partition", "domain")
