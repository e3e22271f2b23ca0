#!/usr/bin/python3
"""every-listed-point-restores.py with an even seed, which encrypts the repository."""
import os
import pathlib
import runpy

os.environ.setdefault("SEED", "2")
runpy.run_path(str(pathlib.Path(__file__).with_name("every-listed-point-restores.py")))
