#!/usr/bin/python3
"""As flip-gives-up-beside-overloaded-row.py, but new orders keep coming for 2 s after the last flip."""
# Judges time.
import os
import pathlib
import runpy

os.environ["OUTLAST"] = "2"
runpy.run_path(str(pathlib.Path(__file__).with_name("flip-gives-up-beside-overloaded-row.py")))
