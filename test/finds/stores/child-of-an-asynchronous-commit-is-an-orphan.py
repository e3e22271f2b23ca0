#!/usr/bin/python3
"""No child in another store is acknowledged on the strength of a parent that a direct client has committed without the standbys.
CONTROL=1 leaves its synchronous_commit on."""
from unreplicated import judge

judge("p int REFERENCES parent", "INSERT INTO child VALUES ({})")
