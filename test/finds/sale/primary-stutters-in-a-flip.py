#!/usr/bin/python3
# Expected to fail, by a race.
# Judges time.
"""No order waits over 2 s if a flip's source wakes for only 5 ms after each 550."""
import os
import pathlib
import runpy

os.environ["CASES"] = "stuttering-source"
runpy.run_path(str(pathlib.Path(__file__).with_name("known-k56-stuck-primary-stalls-a-sale.py")))
