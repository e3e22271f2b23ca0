#!/usr/bin/python3
"""A statement that spans stores does not wait for the end of a long procedure that commits writes to two tables which it fetches."""
import os
import pathlib
import runpy

os.environ["ALSO"] = "INSERT INTO items DEFAULT VALUES;"
runpy.run_path(str(pathlib.Path(__file__).with_name("join-fails-beside-long-procedure.py")))
