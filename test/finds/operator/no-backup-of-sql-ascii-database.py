#!/usr/bin/python3
"""An SQL_ASCII database with bytes that are not UTF-8 can be backed up."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import adopted, with_password
from rig import CONTROL, connect, plain, verdict

with plain() as server, adopted() as c:
    connect(server).execute("CREATE DATABASE legacy ENCODING 'SQL_ASCII' LOCALE 'C' TEMPLATE template0")
    url = with_password(server).removesuffix("app") + "legacy"
    with connect(url, client_encoding="LATIN1") as direct:
        direct.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE shops (name text)")
        direct.execute("INSERT INTO shops VALUES (%s)", ("cafe" if CONTROL else "caf\xe9",))
    try:
        c.init(url, "s1")
        assert c.run()
        c.split("orders", "orders", "s1")
    except RuntimeError as refusal:
        verdict(not CONTROL, f"the split was refused: {refusal}")
    backup = c("backup", c.dir.parent / "backup.sql", check=False)
    verdict(backup.returncode == 0, f"expected a backup, got exit {backup.returncode}: {backup.stderr.strip()}")
