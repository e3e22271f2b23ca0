#!/usr/bin/python3
"""A full-text search finds the same after a flip: seeding carries over a change to a built-in configuration or dictionary, and
`cleave reconcile` sees a change that reached one store alone.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

CHANGE = "ALTER TEXT SEARCH CONFIGURATION {} ALTER MAPPING FOR word WITH unaccent, english_stem"
SEARCH = "SELECT to_tsvector('english', body)::text, to_tsvector('shop', body)::text FROM docs"

with cluster(nodes=1, routers=1) as c, connect(c.routers()[0]) as db:
    db.execute("""CREATE EXTENSION unaccent; CREATE TEXT SEARCH CONFIGURATION shop (COPY = english); ALTER TEXT SEARCH DICTIONARY english_stem (stopwords);
        CREATE COLLATION folded (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs VALUES (1, 'The Caf\u00e9');""" + CHANGE.format("english"))
    c("group", "create", "g", "--owner", "g", "--tables", "docs")
    c("move", "g", "--to", "s1")
    connect(c.primary("shared")["dsn"]).execute(CHANGE.format("shop"))
    before, refusal = answer(db, SEARCH), c("reconcile", check=False).stderr
    connect(c.primary("s1")["dsn"]).execute(CHANGE.format("shop"))
    c("reconcile")
    c("flip", "g")
    after = answer(db, SEARCH)
    verdict(before == after and "public.shop differs" in refusal, f"the search gave {before}, and after the flip {after}; reconcile said {refusal!r}")
