#!/usr/bin/python3
"""No write in another store outlives a row that it has read, which a direct client had committed without the standbys.
CONTROL=1 leaves its synchronous_commit on."""
from unreplicated import judge

judge("p int", "INSERT INTO child SELECT id FROM parent WHERE id = {}")
