#!/usr/bin/python3
"""An external first store's pg_hba.conf rejects an address. A router must not admit it because cleave's user may not read the file, because the file has
since been edited and not loaded, or because its reload has failed. Once it knows the rules, it must admit whom the server does. CONTROL=1 loads each edit."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, adopted, everywhere, from_elsewhere, outcome
from rig import CONTROL, verdict

FOUR = "GRANT CREATE ON DATABASE app TO cleave; GRANT pg_read_all_data, pg_read_all_stats, pg_signal_backend TO cleave"
ADMIT = "host all all 127.0.0.0/8 scram-sha-256\n"
REJECT = "host all ann 127.0.0.2/32 reject\n" + ADMIT
wrong = []


def compare(when: str, roles: tuple[str, ...] = ("ann", "bob")) -> None:
    for role in roles:
        direct, routed = (outcome(dsn, role, "SELECT 1") for dsn in addresses)
        if direct != routed:
            wrong.append(f"{when}, {role}: expected {direct}, got {routed}")


def edit(rules: str) -> None:
    time.sleep(1.1)  # PostgreSQL gives a file's time in seconds
    if CONTROL:
        c.admit(rules)
    else:
        (c.data() / "pg_hba.conf").write_text(rules)


with adopted(f"CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}'; CREATE ROLE bob LOGIN PASSWORD '{PASSWORD}'", powers=FOUR) as c:
    addresses = from_elsewhere()
    c.admit(ADMIT if CONTROL else REJECT)
    compare("without the grant", () if CONTROL else ("ann",))
    everywhere([c.direct], "GRANT EXECUTE ON FUNCTION pg_hba_file_rules TO cleave")
    compare("with the grant")
    edit(ADMIT)
    compare("after an edit")
    c.admit(ADMIT if CONTROL else REJECT.replace("reject", "rejcet"))
    compare("after a reload that has failed")
    c.admit(ADMIT)
    compare("after a reload")
    everywhere([c.direct], "ALTER ROLE cleave SUPERUSER")
    c.admit(REJECT)
    edit(ADMIT)
    compare("after a reload and an edit", ("ann",))
    verdict(not wrong, "; ".join(wrong) or "a router judges as the server does")
