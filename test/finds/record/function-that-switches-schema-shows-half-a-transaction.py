#!/usr/bin/python3
"""A client that has seen half of a commit sees the rest, if the reader or the writer goes through a function that sets the search_path,
or reads in a record's initial value (P6). The writer's router is paused after its decision. CONTROL=1 leaves the pause out.
"""
import halfway
import rig

SWITCH = "PERFORM set_config('search_path', 'public', true);"
OTHER_TENANT = "CREATE SCHEMA IF NOT EXISTS acme; CREATE TABLE acme.@ (k int PRIMARY KEY);"
halfway.TRIES |= {
    "reader switches": (OTHER_TENANT + halfway.FUNCTION.format("int", "plpgsql", f"BEGIN {SWITCH} RETURN (SELECT count(*) FROM @); END"),
                        halfway.INSERT, "SET search_path = acme | SELECT public.@f()"),
    "writer switches": (OTHER_TENANT + halfway.FUNCTION.format("void", "plpgsql", f"BEGIN {SWITCH} INSERT INTO @ VALUES (1); END"),
                        "SET LOCAL search_path = acme; SELECT public.@f()", halfway.COUNT),
    "initial value": (halfway.OTHER + halfway.FUNCTION.format("int", "plpgsql", "DECLARE r @%ROWTYPE := (SELECT t FROM @ t); BEGIN PERFORM FROM @o; RETURN r.k; END"),
                      halfway.INSERT, "SELECT @f()"),
}
split = rig.Cluster.split
rig.Cluster.split = lambda c, group, tables, store: split(c, group, tables + ",acme.*", store)
halfway.run("reader switches", "writer switches", "initial value")
