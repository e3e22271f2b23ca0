#!/usr/bin/python3
"""A caller needs no USAGE on the schema of a function's argument or result type. It gets 42501 if that function uses several stores."""
from pair import pair

SCHEMA = """
CREATE ROLE visitor; CREATE SCHEMA private; CREATE TYPE private.token AS (n bigint); CREATE TYPE private.mood AS ENUM ('good');
CREATE TABLE a_users (id int PRIMARY KEY); CREATE TABLE b_logins (id int PRIMARY KEY);
CREATE FUNCTION token() RETURNS private.token LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN PERFORM FROM a_users; RETURN ROW((SELECT count(*) FROM b_logins)); END $$;
CREATE FUNCTION greet(mood private.mood) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN PERFORM FROM a_users; RETURN (SELECT count(*) FROM b_logins); END $$;
"""

with pair(SCHEMA) as p:
    p.both("SET ROLE visitor")
    p.compare("SELECT * FROM token()", may_refuse=False)
    p.compare("SELECT greet('good')", may_refuse=False)
    p.finish()
