#!/usr/bin/python3
"""As one-routers-late-pings-fail-other-routers-orders.py, but the router never hears the first coordinator again. Its orders get there through the second."""
import os
import pathlib
import runpy

os.environ["FOR_GOOD"] = "1"
runpy.run_path(str(pathlib.Path(__file__).with_name("one-routers-late-pings-fail-other-routers-orders.py")))
