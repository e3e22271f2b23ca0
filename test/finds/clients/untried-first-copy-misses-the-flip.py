#!/usr/bin/python3
"""As first-copy-without-a-worker-misses-the-flip.py, but the new subscription is made before the old one has tried its copy."""
import pathlib
import runpy

runpy.run_path(str(pathlib.Path(__file__).with_name("first-copy-without-a-worker-misses-the-flip.py")))
