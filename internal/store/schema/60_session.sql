-- What a router reads back from a pooled connection, to keep it with the client's session.

-- The connection's currval of the named sequences, one a line, or of all. Its lastval has an empty name.
CREATE FUNCTION cleave.drawn(names text, everything boolean, OUT name text, OUT value bigint) RETURNS SETOF record
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    wanted text[] := string_to_array(names, E'\n');
BEGIN
    IF everything THEN
        wanted := ARRAY(SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid);
    END IF;
    FOREACH name IN ARRAY ''::text || wanted LOOP
        BEGIN
            value := CASE WHEN name = '' THEN lastval() ELSE currval(name) END;
            RETURN NEXT;
        EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege THEN
            NULL; -- it has no value for this role
        END;
    END LOOP;
END $$;

-- What the connection holds for one session: the names of its temporary relations, and whether anything else keeps it
-- from being given up. It is clean if another session may then have it. The lock of class "ours" is the router's own.
CREATE FUNCTION cleave.holdings(ours oid, OUT temporary json, OUT needed boolean, OUT clean boolean)
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT (SELECT coalesce(json_agg(relname), '[]') FROM pg_class WHERE pg_my_temp_schema() <> 0 AND relnamespace = pg_my_temp_schema()),
        count(*) FILTER (WHERE classid <> ours) > 0 OR EXISTS (SELECT FROM pg_cursors WHERE is_holdable)
            OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema()),
        count(*) FILTER (WHERE classid = ours) > 0 AND pg_my_temp_schema() = 0
    FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()
$$;

-- Says whether the connection has an advisory lock that cannot be cleave's. Those have a first key in a range of their
-- own, or one key that is a 64-bit hash.
CREATE FUNCTION cleave.holds_foreign_lock(ours oid) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() AND CASE objsubid
        WHEN 1 THEN classid IN (0, 4294967295)
        ELSE classid <> ours AND classid::bigint NOT BETWEEN 1668050400 AND 1668050499 END)
$$;

-- Stands around a setting's name that a statement computes, so that the router can learn it.
CREATE FUNCTION cleave.note_setting(name text) RETURNS text LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF name ILIKE 'cleave.%' THEN
        RAISE insufficient_privilege USING MESSAGE = 'schema cleave and the cleave.* settings are cleave''s own';
    END IF;
    PERFORM set_config('cleave.named', concat_ws(',', nullif(current_setting('cleave.named', true), ''), lower(name)), true);
    RETURN name;
END $$;
