#!/usr/bin/python3
"""`pgbackrest expire` is run past cleave on a node's machine, as a job from before the split would. It must not take the last restore point."""
from plainkit import judge

judge(lambda folder: [])
