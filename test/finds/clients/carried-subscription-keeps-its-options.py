#!/usr/bin/python3
"""The line that `flip --carry-feeds` prints gives the new subscription each option of the old one, and its owner. A slot's name may be `null`.
The subscriber runs the tests' own version, since each has other options."""
from feedkit import advised, logical, until
from rig import connect, plain, verdict

OPTIONS = "SELECT to_jsonb(s) - '{oid,subname,subconninfo,subslotname,subpublications}'::text[] FROM pg_subscription s ORDER BY oid"

with logical("shared,s1", nodes=1) as c, plain(settings="-c wal_retrieve_retry_interval=200ms -c max_prepared_transactions=10") as elsewhere:
    router = c.routers()[0]
    conn, subscriber = connect(router), connect(elsewhere)
    conn.execute("CREATE TABLE parcels (id int PRIMARY KEY); CREATE PUBLICATION changes FOR TABLE parcels")
    subscriber.execute("CREATE TABLE parcels (id int PRIMARY KEY); CREATE ROLE \"Loader\" SUPERUSER LOGIN")
    newer = ", origin = none, run_as_owner, password_required = false" * (subscriber.info.server_version >= 160000)
    subscriber.execute(f"""CREATE SUBSCRIPTION partner CONNECTION '{router}' PUBLICATION changes
        WITH (copy_data = false, slot_name = 'null', binary, streaming = on, synchronous_commit = local, disable_on_error, two_phase{newer})""")
    subscriber.execute('ALTER SUBSCRIPTION partner OWNER TO "Loader"')
    c("group", "create", "g", "--owner", "g", "--tables", "parcels")
    c("move", "g", "--to", "s1")
    for sql in advised(c("flip", "g", "--carry-feeds").stdout, router):
        subscriber.execute(sql)
    conn.execute("INSERT INTO parcels VALUES (1)")
    assert until(lambda: subscriber.execute("TABLE parcels").fetchall())
    (old,), (new,) = subscriber.execute(OPTIONS)
    verdict(old == new, f"the old subscription has {old}, and the new one {new}")
