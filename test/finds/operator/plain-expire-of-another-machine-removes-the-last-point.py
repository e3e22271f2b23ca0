#!/usr/bin/python3
# Expected to fail.
"""`pgbackrest expire` is run past cleave where no node holds its lock. It takes the last restore point. A repository has nothing to fence it with."""
from plainkit import judge

judge(lambda folder: [f"--lock-path={folder}/other-locks"])
