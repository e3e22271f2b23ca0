-- Watches the application's DDL: it tells the routers, keeps a group's schema to its team, and notes what bypassed them.

-- DDL that reached this store alone. No group flips while any store has a row here.
CREATE TABLE cleave.strays (
    at      timestamptz NOT NULL DEFAULT clock_timestamp(),
    role    text NOT NULL DEFAULT session_user,
    command text NOT NULL,
    object  text NOT NULL,
    surveyed boolean NOT NULL DEFAULT false, -- routers can know what it has changed
    doubt   text                             -- if no event trigger saw it, the trace that it left; see cleave.traces
);

-- Has a row once the schema exists in more than one store. Until then no DDL is stray.
CREATE TABLE cleave.split (since timestamptz NOT NULL DEFAULT now());

-- No snapshot hides that row from this.
CREATE FUNCTION cleave.is_split() RETURNS boolean LANGUAGE sql RETURN pg_relation_size('cleave.split') > 0;

-- Fails if the group has a role that the session's user is not in.
CREATE FUNCTION cleave.require_team(grp int) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    g cleave.groups := (SELECT groups FROM cleave.groups WHERE id = grp AND role <> '');
BEGIN
    IF g.id IS NOT NULL
        AND NOT coalesce(pg_has_role(session_user, to_regrole(quote_ident(g.role)), 'MEMBER'), pg_has_role(session_user, current_user, 'MEMBER'))
    THEN
        RAISE insufficient_privilege USING
            MESSAGE = format('only members of role %I may change the schema of group "%s"', g.role, g.name),
            HINT = format('The group belongs to %s.', g.owner);
    END IF;
END $$;

-- Checks the groups whose tables or indexes the transaction has locked for DDL. A store that a group has left no longer hears of its changes.
CREATE FUNCTION cleave.require_owning_team() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_team(g.id) FROM cleave.groups g
    WHERE CASE WHEN role <> '' AND ((SELECT first FROM cleave.meta) OR cleave.owns(g.id) OR cleave.is_paired(g.id)) THEN EXISTS (
        SELECT FROM pg_locks l LEFT JOIN pg_index i ON i.indexrelid = l.relation
            JOIN cleave.placed p ON p.relation = coalesce(i.indrelid, l.relation) AND p.group_id = g.id
        WHERE l.pid = pg_backend_pid() AND l.mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')) END;
END $$;

-- That check, for DDL that fires no event trigger.
CREATE FUNCTION cleave.check_teams(token text) RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(token);
    SELECT cleave.require_owning_team();
$$;

-- RESET ALL empties a router's settings, but leaves the lock by which its connection names it (xact.OriginLockClass).
CREATE FUNCTION cleave.serves_router() RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT CASE WHEN setting = '' THEN EXISTS (
        SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory' AND classid = 1668052594 AND objsubid = 2)
        ELSE setting IS NOT NULL END
    FROM current_setting('cleave.catalog', true) setting
$$;

CREATE FUNCTION cleave.notice_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    object text;
    stack  text;
    of_copy boolean := CASE WHEN nullif(current_setting('cleave.actor', true), '')::jsonb ->> 'role' NOT IN (session_user, current_user)
        THEN cleave.call_stack() ~ 'function cleave\.(as_owner|maintain|freeze_view)\(' ELSE false END;
BEGIN
    IF NOT of_copy AND (TG_TAG IN ('REFRESH MATERIALIZED VIEW', 'REINDEX') OR cleave.is_relay() OR TG_TAG IN ('CREATE VIEW', 'ALTER VIEW', 'DROP VIEW') AND cleave.is_hushed()
        OR current_setting('application_name') = 'cleave' AND pg_has_role(session_user, current_user, 'MEMBER') AND NOT cleave.is_broadcast())
    THEN
        RETURN;
    END IF;
    PERFORM cleave.refuse_unplanned_calls() WHERE TG_TAG = 'CREATE AGGREGATE' AND TG_EVENT = 'ddl_command_end';
    stack := cleave.call_stack();
    PERFORM cleave.take_turn(TG_EVENT, stack) WHERE cleave.serves_router();
    IF TG_TAG ~ ' (PUBLICATION|SUBSCRIPTION)$' THEN
        RETURN;
    ELSIF TG_TAG = 'DROP OWNED' THEN -- which may only revoke
        object := 'a role''s objects';
    ELSIF TG_EVENT = 'sql_drop' THEN
        SELECT min(object_identity) INTO object FROM pg_event_trigger_dropped_objects()
        WHERE original AND NOT is_temporary AND object_identity !~ ' on "?pg_temp';
    ELSE
        SELECT min(coalesce(object_identity, lower(object_type))) INTO object FROM pg_event_trigger_ddl_commands()
        WHERE schema_name IS DISTINCT FROM 'pg_temp' AND coalesce(object_identity, '') !~ ' on "?pg_temp';
    END IF;
    IF object IS NULL THEN
        IF TG_EVENT <> 'sql_drop' AND TG_TAG IN ('CREATE TABLE', 'ALTER TABLE') THEN
            PERFORM cleave.require_no_temporary_heir(ARRAY(SELECT inhparent FROM pg_event_trigger_ddl_commands() JOIN pg_inherits ON inhrelid = objid));
        END IF;
        RETURN;
    ELSIF of_copy THEN
        PERFORM cleave.doom('55000', format('a check, index or domain of a moving table has run %s', TG_TAG), 'That would reach one store only. Run it in a trigger.');
    END IF;
    PERFORM cleave.require_owning_team();
    -- Once for a transaction.
    UPDATE cleave.catalog SET version = version + 1
    WHERE (SELECT first FROM cleave.meta) AND NOT xmin = pg_current_xact_id()::xid;
    PERFORM cleave.note_altered(FOUND, TG_TAG IN ('ALTER TABLE', 'CREATE TABLE', 'CREATE INDEX') AND TG_EVENT <> 'sql_drop') FROM cleave.meta WHERE first;
    PERFORM cleave.note_altered_sequences() WHERE TG_TAG IN ('ALTER SEQUENCE', 'ALTER TABLE');
    PERFORM set_config('cleave.ran_ddl', 'on', true);
    INSERT INTO cleave.witnessed SELECT WHERE TG_EVENT <> 'sql_drop' AND cleave.is_split();
    IF cleave.serves_router() THEN
        PERFORM CASE WHEN cleave.is_split() THEN cleave.record_ddl(TG_EVENT, TG_TAG, object, stack) ELSE cleave.keep_seeding_out() END;
    ELSIF NOT cleave.is_broadcast() AND (cleave.is_split() OR NOT cleave.holds_off_seeding()) THEN
        INSERT INTO cleave.strays (command, object) VALUES (TG_TAG, object);
        PERFORM cleave.run_schema_clock_out() FROM cleave.meta WHERE NOT first;
        DELETE FROM cleave.strays WHERE ctid IN (SELECT ctid FROM cleave.strays ORDER BY surveyed, at DESC OFFSET 100 FOR UPDATE SKIP LOCKED);
    END IF;
END $$;

-- The bound of the first partition among some names, in a form that means the same under any settings.
CREATE FUNCTION cleave.bound_of(names text) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp
SET DateStyle = ISO SET TimeZone = UTC SET IntervalStyle = postgres SET extra_float_digits = 3 SET standard_conforming_strings = on AS $$
    SELECT pg_get_expr(relpartbound, 0) FROM string_to_table(names, chr(1)) WITH ORDINALITY t (name, n), parse_ident(name) part
    JOIN pg_class ON relnamespace = to_regnamespace(quote_ident(part[1])) AND relname = part[2]::name AND relispartition ORDER BY n LIMIT 1
$$;
