#!/usr/bin/python3
"""The keys from and to an empty table hold after DDL has taken it into a moved group, wherever their other ends are (P7)."""
from pair import pair

SCHEMA = """CREATE TABLE near (id int PRIMARY KEY); CREATE TABLE a_same (id int PRIMARY KEY); CREATE TABLE b_third (id int PRIMARY KEY);
INSERT INTO near VALUES (1), (2), (3); INSERT INTO a_same TABLE near; INSERT INTO b_third TABLE near;
CREATE TABLE a_parts (id int NOT NULL, n int, s int, t int) PARTITION BY LIST (id); CREATE TABLE a_base (id int); CREATE TABLE a_counted (id serial);
CREATE TABLE a_keyed (id int NOT NULL, n int REFERENCES near ON DELETE CASCADE, s int REFERENCES a_same ON DELETE CASCADE,
    t int REFERENCES b_third ON DELETE CASCADE) PARTITION BY LIST (id);"""
JOINS = {
    "part": "ALTER TABLE a_parts ATTACH PARTITION part DEFAULT",
    "keyed": "ALTER TABLE a_keyed ATTACH PARTITION keyed DEFAULT",
    "heir": "DO $$ BEGIN ALTER TABLE heir INHERIT a_base; END $$",
    "drawer": "ALTER TABLE drawer ALTER id SET DEFAULT nextval('a_counted_id_seq')",
}
for table in JOINS:
    SCHEMA += f"""CREATE TABLE {table} (id int PRIMARY KEY, n int REFERENCES near ON DELETE CASCADE, s int REFERENCES a_same ON DELETE CASCADE,
        t int REFERENCES b_third ON DELETE CASCADE); CREATE TABLE of_{table} (id int REFERENCES {table} ON DELETE SET NULL);"""

with pair(SCHEMA) as p:
    for table, join in JOINS.items():
        p.both(f"{join}; INSERT INTO {table} VALUES (0, 3, 3, 3)" if table == "part" else join)
        for row in ("1, 1, 3, 3", "2, 3, 1, 3", "3, 3, 3, 1", "4, 3, 3, 3", "5, 9, 3, 3", "6, 3, 9, 3", "7, 3, 3, 9"):
            p.compare(f"INSERT INTO {table} VALUES ({row})", may_refuse=False)
        for sql in (f"INSERT INTO of_{table} VALUES (4)", f"INSERT INTO of_{table} VALUES (9)", f"DELETE FROM {table} WHERE id = 4", f"TABLE of_{table}"):
            p.compare(sql, may_refuse=False)
    for parent in ("near", "a_same", "b_third"):
        p.compare(f"DELETE FROM {parent} WHERE id < 3", may_refuse=False)
        for table in JOINS:
            p.compare(f"SELECT id FROM {table} ORDER BY 1", may_refuse=False)
    p.finish()
