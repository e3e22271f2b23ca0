#!/usr/bin/python3
"""An extension's function in C does not take another store's stock rows for the extension's table. Here it is PostGIS's address
standardizer, with a word added to us_lex. Lookup tables in the group do work, and so does DDL on extensions. CONTROL=1 does not flip.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

STREET = "SELECT (standardize_address('{0}_lex', '{0}_gaz', '{0}_rules', line, 'Boston, MA 02109')).suftype FROM addresses WHERE id = 1"

with cluster(nodes=1, routers=1) as c, connect(c.routers()[0]) as db:
    db.execute("""CREATE EXTENSION address_standardizer; CREATE EXTENSION address_standardizer_data_us;
        INSERT INTO us_lex (seq, word, stdword, token) VALUES (1, 'GASSE', 'ALLEY', 2);
        CREATE TABLE our_lex AS TABLE us_lex; CREATE TABLE our_gaz AS TABLE us_gaz; CREATE TABLE our_rules AS TABLE us_rules;
        CREATE TABLE addresses (id int PRIMARY KEY, line text); INSERT INTO addresses VALUES (1, '1 Main Gasse') """)
    c("group", "create", "g", "--owner", "g", "--tables", "addresses,our_lex,our_gaz,our_rules")
    c("move", "g", "--to", "s1")
    if not CONTROL:
        c("flip", "g")
    got = [answer(db, STREET.format("us")), answer(db, STREET.format("our")),
           answer(db, "SELECT stdword FROM us_lex, addresses WHERE word = 'GASSE'")]
    db.execute("ANALYZE")
    db.execute("CREATE INDEX ON us_lex (word)")
    c("backup", c.dir / "backup.sql")
    db.execute("DROP EXTENSION address_standardizer_data_us")
    db.execute("CREATE EXTENSION address_standardizer_data_us")
    got.append(answer(db, STREET.format("us")))
    alley = [("ALLEY",)]
    verdict(got[:3] == [alley] * 3 if CONTROL else got == ["ERROR 0A000", alley, alley, "ERROR 0A000"], f"the answers are {got}")
