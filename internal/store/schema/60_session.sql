-- What a router reads back from a pooled connection, to keep it with the client's session.

-- The connection's currval of the named sequences, one a line, or of all. Its lastval comes first, and has an empty name.
-- A value is NULL if the role may not read it.
CREATE FUNCTION cleave.sequence_values(names text, everything boolean, OUT name text, OUT value bigint) RETURNS SETOF record
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    wanted text[] := string_to_array(names, E'\n');
    recallable text := coalesce(current_setting('cleave.recallable', true), '');
BEGIN
    PERFORM set_config('cleave.recallable', '', true) WHERE recallable <> '';
    IF everything THEN
        wanted := ARRAY(SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid
            WHERE NOT pg_is_other_temp_schema(relnamespace) AND relnamespace <> 'cleave'::regnamespace
                AND CASE WHEN relkind = 'S' THEN has_sequence_privilege(c.oid, 'USAGE, SELECT') END);
    END IF;
    FOREACH name IN ARRAY ''::text || wanted LOOP
        BEGIN
            value := CASE WHEN name = '' THEN lastval() ELSE currval(name) END;
            RETURN NEXT;
        EXCEPTION
            WHEN object_not_in_prerequisite_state THEN NULL;
            WHEN insufficient_privilege THEN
                value := NULL;
                RETURN NEXT;
        END;
    END LOOP;
    PERFORM set_config('cleave.recallable', recallable, true) WHERE recallable <> '';
END $$;

-- Comes before a statement on a connection that has values from other sessions.
CREATE FUNCTION cleave.note_drawn(names text, everything boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM set_config('cleave.drawn', coalesce(jsonb_object_agg(name, value), '{}')::text, true) FROM cleave.sequence_values(names, everything);
END $$;

-- The values that differ from those noted. Two sequences can give lastval the same one in turn.
CREATE FUNCTION cleave.drawn(names text, everything boolean, OUT name text, OUT value bigint) RETURNS SETOF record
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    noted jsonb := nullif(current_setting('cleave.drawn', true), '');
BEGIN
    IF noted IS NULL THEN
        RETURN QUERY SELECT * FROM cleave.sequence_values(names, everything);
        RETURN;
    END IF;
    RETURN QUERY
        WITH now AS (SELECT *, coalesce(v.value <> (noted ->> v.name)::bigint, true) AS changed FROM cleave.sequence_values(names, everything) v)
        SELECT n.name, n.value FROM now n WHERE changed OR n.name = '' AND n.value IN (SELECT o.value FROM now o WHERE o.changed) ORDER BY 1;
END $$;

-- What the connection holds for one session: the names of its temporary relations, and whether anything else, such as a lock, keeps it
-- from being given up. It is clean if another session may then have it. The lock of class "ours" is the router's own.
CREATE FUNCTION cleave.holdings(ours oid, OUT temporary json, OUT needed boolean, OUT clean boolean, OUT locked boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    SELECT count(*) FILTER (WHERE classid <> ours) > 0, count(*) FILTER (WHERE classid = ours) > 0 INTO locked, clean
    FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid();
    temporary := '[]';
    needed := locked OR EXISTS (SELECT FROM pg_cursors WHERE is_holdable);
    IF pg_my_temp_schema() <> 0 THEN
        temporary := (SELECT coalesce(json_agg(relname), '[]') FROM pg_class WHERE relnamespace = pg_my_temp_schema());
        needed := needed OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema());
        clean := false;
    END IF;
END $$;

-- In SQL, these would be planned anew for each statement.
CREATE FUNCTION cleave.holds_cursor() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable);
END $$;

CREATE FUNCTION cleave.holds_statement() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_catalog.pg_prepared_statements WHERE from_sql);
END $$;

CREATE FUNCTION cleave.holds_lock(ours oid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() AND classid <> ours);
END $$;

-- Says whether the connection has an advisory lock that cannot be cleave's. Those have a first key in a range of their
-- own, or one key that is a 64-bit hash.
CREATE FUNCTION cleave.holds_foreign_lock(ours oid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid() AND CASE objsubid
        WHEN 1 THEN classid IN (0, 4294967295)
        ELSE classid <> ours AND classid::bigint NOT BETWEEN 1668050400 AND 1668050499 END);
END $$;

-- A prepared transaction holds a guard for its session's advisory locks, which a failover would not keep.
CREATE FUNCTION cleave.guard_locks() RETURNS void LANGUAGE sql
RETURN pg_catalog.pg_advisory_xact_lock_shared(pg_catalog.hashtextextended('cleave session locks', 0));

CREATE FUNCTION cleave.await_guards() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave session locks', 0));
    RAISE SQLSTATE 'CL021'; -- which lets go of the lock
EXCEPTION WHEN SQLSTATE 'CL021' THEN
    NULL;
END $$;

-- Takes the place of the built-in function, and gives its result the same name.
CREATE FUNCTION cleave.pg_listening_channels(VARIADIC channels text[]) RETURNS SETOF text LANGUAGE sql
BEGIN ATOMIC
    SELECT pg_catalog.unnest(channels);
END;

-- Stands around a setting's name that a statement computes, so that the router can learn it.
CREATE FUNCTION cleave.note_setting(name text) RETURNS text LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF name ILIKE 'cleave.%' THEN
        RAISE insufficient_privilege USING MESSAGE = 'schema cleave and the cleave.* settings are cleave''s own';
    END IF;
    PERFORM set_config('cleave.named', concat_ws(',', nullif(current_setting('cleave.named', true), ''), lower(name)), true);
    RETURN name;
END $$;

-- A new connection's settings that can change an answer, and whether ALTER ROLE or ALTER DATABASE gave them. PostgreSQL
-- lists neither the role nor custom settings.
CREATE FUNCTION cleave.defaults() RETURNS TABLE (name text, value text, given boolean) LANGUAGE sql
BEGIN ATOMIC
    SELECT lower(name), setting, source IN ('global', 'database', 'user', 'database user') FROM pg_catalog.pg_settings
    WHERE (context = 'user' OR name = 'session_replication_role') AND name !~ '^transaction_(isolation|read_only|deferrable)$|\.'
    UNION ALL
    SELECT 'role', current_setting('role'), current_setting('role') <> 'none'
    UNION ALL
    (SELECT DISTINCT ON (1) lower(split_part(item, '=', 1)), substr(item, strpos(item, '=') + 1), true
    FROM pg_catalog.pg_db_role_setting, unnest(setconfig) item
    WHERE setrole IN (0, to_regrole(quote_ident(session_user)))
        AND setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
        AND split_part(item, '=', 1) LIKE '%.%' AND split_part(item, '=', 1) !~* '^(pg_stat_statements|auto_explain|pgaudit|cleave)\.'
        -- These stand for the first store's configuration, whose custom settings are not listed there either.
        AND ((setrole, setdatabase) = (0, 0) AND lower(split_part(item, '=', 1)) = ANY (string_to_array(current_setting('cleave.configured', true), ','))) IS NOT TRUE
    ORDER BY 1, setrole DESC, setdatabase DESC);
END;

-- What a new connection's login triggers have set. The custom settings are sought among those listed.
CREATE FUNCTION cleave.login_settings(custom text) RETURNS TABLE (name text, value text) LANGUAGE sql
BEGIN ATOMIC
    SELECT lower(name), setting FROM pg_catalog.pg_settings WHERE source = 'session' AND name !~ '^transaction_(isolation|read_only|deferrable)$'
    UNION ALL
    SELECT n, v FROM unnest(string_to_array(custom, ',') || 'role'::text) n, current_setting(n, true) v
    WHERE v <> '' AND v IS DISTINCT FROM (SELECT d.value FROM cleave.defaults() d WHERE d.name = n AND (n <> 'role' OR v = 'none'));
END;

-- A connection that stands for a session shows that session's process id, in a lock of the routers' class.
CREATE FUNCTION cleave.show_session(ours int, session int) RETURNS void LANGUAGE sql
RETURN pg_catalog.pg_advisory_lock_shared(ours::bigint << 32 | session);

CREATE FUNCTION cleave.session_of(process int) RETURNS int LANGUAGE sql
RETURN (SELECT min(objid::int) FROM pg_catalog.pg_locks WHERE pid = process AND locktype = 'advisory' AND classid = 1668052594 AND objsubid = 1
    AND objid::int > 0);

-- PostgreSQL's rule for pg_cancel_backend and pg_terminate_backend, given the user of their target.
CREATE FUNCTION cleave.may_signal(target name) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (SELECT FROM pg_roles me LEFT JOIN pg_roles them ON them.rolname = target WHERE me.rolname = current_user
        AND (me.rolsuper OR NOT them.rolsuper AND (pg_has_role(them.oid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))))
$$;

CREATE FUNCTION cleave.require_right_to_signal(target name) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT cleave.may_signal(target) THEN
        RAISE insufficient_privilege USING MESSAGE = 'permission denied to signal that session',
            DETAIL = 'It takes the privileges of its user or of pg_signal_backend, and a superuser if that is one.';
    END IF;
END $$;

-- The schemas and names of the lasting tables that the transaction has made, or NULL. EXPLAIN ANALYZE makes one with no event trigger.
CREATE FUNCTION cleave.tables_made() RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF pg_stat_get_xact_tuples_inserted('pg_class'::regclass) = 0 THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT jsonb_agg(ARRAY[nspname, relname]) FROM pg_locks l, LATERAL (
        SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        JOIN pg_depend d ON (classid, objid, deptype) = ('pg_type'::regclass, reltype, 'i') -- which no later DDL changes
        WHERE c.oid = l.relation AND relkind IN ('r', 'm') AND relpersistence <> 't' AND nspname <> 'cleave' AND cleave.is_recent(d.xmin) OFFSET 0) made
        WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock');
END $$;

-- Says when it is ready for a cancel, and returns at the first. PostgreSQL drops one that finds a backend idle.
CREATE FUNCTION cleave.await_signal() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE INFO 'waiting for a signal';
    PERFORM pg_catalog.pg_sleep('infinity');
EXCEPTION WHEN query_canceled THEN
    NULL;
END $$;
