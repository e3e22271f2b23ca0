#!/usr/bin/python3
"""Roles change names on a direct connection to the first store, each change at once after the last. Rights on a moved table must follow the role,
and not the name. CONTROL=1 sends the changes through a router."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from teams.opskit import until
from rig import CONTROL, verdict
from roles import PASSWORD, adopted, everywhere, login, outcome

READS, REFUSED = [(1,)], "ERROR 42501"


def create(*roles):
    return "".join(f"CREATE ROLE {role} LOGIN PASSWORD '{PASSWORD}'; " for role in roles)


def rename(*names):
    """Each name is taken by the role that had the next."""
    return "".join(f"ALTER ROLE {old} RENAME TO {new}; " for new, old in zip(names, names[1:]))


with adopted(create("ann", "bob", "cy", "di") + "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); GRANT SELECT ON orders TO ann, cy") as c:
    c.split("orders", "orders", "s1")
    store, wrong = login(c.primary("s1")["dsn"], "app"), []
    for n, (case, routed, own, change, expected) in enumerate([
        ("a swap", "", "", rename("spare", "ann", "bob", "spare"), {"ann": REFUSED, "bob": READS}),
        ("a dropped role's name", "", "", "DROP ROLE di; " + rename("di", "cy"), {"di": READS}),
        ("a swap of new roles", "CREATE ROLE ed; CREATE ROLE flo; GRANT SELECT ON orders TO ed", "",
         rename("spare", "ed", "flo", "spare") + "".join(f"ALTER ROLE {role} LOGIN PASSWORD '{PASSWORD}'; " for role in ("ed", "flo")), {"ed": REFUSED, "flo": READS}),
        ("a role that is made again", create("gus"), "GRANT SELECT ON orders TO gus", "DROP ROLE gus; " + create("gus"), {"gus": REFUSED}),
        ("the name of a team's own role", "", "CREATE ROLE hal", rename("hal", "bob") + create("bob"), {"bob": REFUSED}),
    ]):
        if CONTROL and own:
            continue
        everywhere([c.router], routed or "SELECT")
        store.execute(own or "SELECT")
        everywhere([c.router if CONTROL else c.direct + " dbname=postgres"], change + f"CREATE ROLE after_{n}")
        until(lambda: store.execute("SELECT FROM pg_roles WHERE rolname = %s", [f"after_{n}"]).rowcount)
        until(lambda: all(outcome(c.router, role, "SELECT") != "NO LOGIN" for role in expected))
        got = {role: outcome(c.router, role, "TABLE orders") for role in expected}
        print(case, got, flush=True)
        if got != expected:
            wrong.append(case)
    verdict(not wrong, f"rights went to the wrong role after: {wrong}")
