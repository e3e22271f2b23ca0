#!/usr/bin/python3
"""The same as id-under-a-bound-is-given-twice.py among so many routers that a coordinator keeps their draws, and writes their leases."""
import pathlib
import runpy

runpy.run_path(str(pathlib.Path(__file__).with_name("id-under-a-bound-is-given-twice.py")), {"ROUTERS": 9}, "__main__")
