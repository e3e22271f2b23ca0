#!/usr/bin/python3
"""In a SECURITY DEFINER function, the setting `role` is still the caller's, and audit triggers and policies go by it. In one that used
several stores it was the owner's."""
from pair import pair

SCHEMA = """
CREATE ROLE keeper; CREATE ROLE visitor;
CREATE TABLE a_notes (id int PRIMARY KEY); INSERT INTO a_notes VALUES (1);
CREATE TABLE b_log (who text); CREATE TABLE b_stamped (who text DEFAULT current_setting('role'));
CREATE TABLE b_secrets (secret text); INSERT INTO b_secrets VALUES ('for keepers');
ALTER TABLE b_secrets ENABLE ROW LEVEL SECURITY; CREATE POLICY keepers ON b_secrets USING (current_setting('role') = 'keeper');
GRANT ALL ON ALL TABLES IN SCHEMA public TO keeper; GRANT INSERT ON a_notes TO visitor;
CREATE FUNCTION asker() RETURNS text LANGUAGE sql AS $$ SELECT current_setting('Role') $$;
"""
FUNCTION = """CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE found_out text := 'role'; BEGIN PERFORM FROM a_notes; PERFORM FROM b_log; {}; RETURN found_out; END $$; ALTER FUNCTION f OWNER TO keeper"""


def compare(sql: str, may_refuse: bool = True) -> None:
    p.both("SET ROLE visitor")
    p.compare(sql, may_refuse)
    p.both("RESET ROLE")


with pair(SCHEMA) as p:
    for statement in ("found_out := current_setting('role')", "found_out := current_setting(found_out)", "found_out := asker()",
                      "INSERT INTO b_stamped DEFAULT VALUES RETURNING who INTO found_out", "SELECT secret INTO found_out FROM b_secrets"):
        p.both(FUNCTION.format(statement))
        compare("SELECT f()")
    p.both(FUNCTION.format("found_out := current_setting('is_superuser')"))
    p.compare("SELECT f()")
    p.both(FUNCTION.format("found_out := concat(current_user, session_user, current_setting('app.tenant', true))"))
    compare("SELECT f()", may_refuse=False)

    p.both("""CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
        BEGIN INSERT INTO b_log VALUES (current_setting('role')); RETURN NULL; END $$; ALTER FUNCTION audit OWNER TO keeper;
        CREATE TRIGGER audit AFTER INSERT ON a_notes FOR EACH ROW EXECUTE FUNCTION audit()""")
    compare("INSERT INTO a_notes VALUES (2)")
    p.compare("TABLE b_log")
    p.finish()
