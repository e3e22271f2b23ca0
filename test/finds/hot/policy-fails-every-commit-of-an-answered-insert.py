#!/usr/bin/python3
"""A policy must mean the same in a batch as at its statement: under the session's time zone and styles, and with the error of any policy
that PostgreSQL evaluates, even if another admits the row. Or else the insert is answered, and each retry's COMMIT gets 40001.
"""
from crowd import SELL, STOCK, compare

TENANT = "tenant = current_setting('app.tenant')::int"
POLICIES = {
    "ab": ["shared", TENANT], "ba": [TENANT, "shared"], "zoned": ["at::date = '2030-01-02'"], "compared": ["at >= date '2030-01-02'"],
    "styled": ["at::text LIKE '01/01/2030%'"], "placed": ["place = current_schema"], "placed_too": [f"place = current_schema AND {TENANT}"],
}
SCHEMA = STOCK + "CREATE ROLE clerk; GRANT ALL ON stock TO clerk;"
for name, policies in POLICIES.items():
    SCHEMA += f"""CREATE TABLE {name} (tenant int, shared bool, at timestamptz, place name);
        GRANT ALL ON {name} TO clerk; ALTER TABLE {name} ENABLE ROW LEVEL SECURITY;"""
    SCHEMA += "".join(f"CREATE POLICY p{n} ON {name} USING ({policy});" for n, policy in enumerate(policies))


def order(table: str, *settings: str) -> list[str]:
    return ["BEGIN", "SET LOCAL ROLE clerk", *(f"SET LOCAL {setting}" for setting in settings), SELL,
            f"INSERT INTO {table} VALUES (1, true, '2030-01-01 20:00+00', 'public')", "COMMIT", f"SELECT count(*) FROM {table}"]


compare(SCHEMA, {
    "a later policy's setting is undefined": order("ab"),
    "an earlier one's": order("ba"),
    "a later policy's setting is empty": order("ab", "app.tenant = ''"),
    "both hold": order("ab", "app.tenant = 1"),
    "a cast in a time zone": order("zoned", "timezone = 'Asia/Tokyo'"),
    "a comparison in one": order("compared", "timezone = 'Asia/Tokyo'"),
    "a style": order("styled", "datestyle = 'SQL, DMY'"),
    "the search path": order("placed"),
    "that and a custom setting": order("placed_too", "app.tenant = 1"),
}, defers=True)
