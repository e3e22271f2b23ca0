-- How a store notices DDL. Event triggers do so in the DDL's own transaction, which a move relies on, but only a
-- superuser may create them. Until cleave's user is one, coordinators poll the catalog instead.

CREATE FUNCTION cleave.is_superuser() RETURNS boolean LANGUAGE sql STABLE
RETURN (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user);

CREATE FUNCTION cleave.is_watched() RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (SELECT FROM pg_catalog.pg_event_trigger WHERE evtname = 'cleave_ddl');

-- Creates the event triggers and pg_dump's read guard, unless they exist.
CREATE FUNCTION cleave.watch_ddl() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave watch', 0));
    IF cleave.is_watched() THEN
        RETURN;
    END IF;
    SET LOCAL session_replication_role = replica;
    PERFORM cleave.undo_default_privileges(), cleave.spare_event_triggers(), cleave.seal_dumps(), cleave.guard_setval(), cleave.add_empty_head();
    -- They fire by name, and none may come between cleave.note_actor and cleave.notice_ddl.
    CREATE EVENT TRIGGER cleave_command ON ddl_command_end EXECUTE FUNCTION cleave.note_actor();
    CREATE EVENT TRIGGER cleave_command_drop ON sql_drop EXECUTE FUNCTION cleave.note_actor();
    ALTER EVENT TRIGGER cleave_command ENABLE ALWAYS;
    ALTER EVENT TRIGGER cleave_command_drop ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_ddl ON ddl_command_end EXECUTE FUNCTION cleave.notice_ddl();
    CREATE EVENT TRIGGER cleave_drop ON sql_drop EXECUTE FUNCTION cleave.notice_ddl();
    ALTER EVENT TRIGGER cleave_ddl ENABLE ALWAYS;
    ALTER EVENT TRIGGER cleave_drop ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_triggers ON ddl_command_end
    WHEN TAG IN ('CREATE TRIGGER', 'ALTER TRIGGER', 'ALTER TABLE', 'ALTER FUNCTION', 'ALTER ROUTINE', 'CREATE SCHEMA', 'CREATE EXTENSION')
    EXECUTE FUNCTION cleave.protect_triggers();
    CREATE EVENT TRIGGER cleave_triggers_drop ON sql_drop WHEN TAG IN ('DROP TRIGGER') EXECUTE FUNCTION cleave.protect_triggers();
    ALTER EVENT TRIGGER cleave_triggers ENABLE ALWAYS;
    ALTER EVENT TRIGGER cleave_triggers_drop ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_private ON ddl_command_end
    WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'CREATE VIEW', 'CREATE SEQUENCE', 'CREATE FUNCTION', 'CREATE PROCEDURE')
    EXECUTE FUNCTION cleave.keep_private();
    ALTER EVENT TRIGGER cleave_private ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_publications ON ddl_command_end WHEN TAG IN ('CREATE PUBLICATION', 'ALTER PUBLICATION')
    EXECUTE FUNCTION cleave.guard_publications();
    ALTER EVENT TRIGGER cleave_publications ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_subscriptions ON ddl_command_end WHEN TAG IN ('CREATE SUBSCRIPTION', 'ALTER SUBSCRIPTION')
    EXECUTE FUNCTION cleave.guard_subscriptions();
    ALTER EVENT TRIGGER cleave_subscriptions ENABLE ALWAYS;
    PERFORM cleave.adopt_subscriptions();
    CREATE EVENT TRIGGER cleave_standing ON ddl_command_end WHEN TAG IN ('CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO', 'ALTER TABLE',
        'CREATE SCHEMA', 'CREATE EXTENSION', 'ALTER EXTENSION', 'ALTER PUBLICATION', 'DROP PUBLICATION') EXECUTE FUNCTION cleave.follow_publications();
    ALTER EVENT TRIGGER cleave_standing ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_listed ON ddl_command_start WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION cleave.unlist_before_unlogging();
    ALTER EVENT TRIGGER cleave_listed ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_grant ON ddl_command_start WHEN TAG IN ('GRANT', 'REVOKE', 'DROP OWNED') EXECUTE FUNCTION cleave.await_turn_to_grant();
    ALTER EVENT TRIGGER cleave_grant ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_grant_end ON ddl_command_end WHEN TAG IN ('GRANT', 'REVOKE', 'DROP OWNED') EXECUTE FUNCTION cleave.follow_grant();
    ALTER EVENT TRIGGER cleave_grant_end ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_like ON ddl_command_end WHEN TAG IN ('CREATE TABLE', 'CREATE FOREIGN TABLE', 'CREATE SCHEMA')
    EXECUTE FUNCTION cleave.unseal_copy();
    ALTER EVENT TRIGGER cleave_like ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_like_start ON ddl_command_start WHEN TAG IN ('CREATE TABLE', 'CREATE SCHEMA') EXECUTE FUNCTION cleave.before_like();
    ALTER EVENT TRIGGER cleave_like_start ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_function ON ddl_command_start
    WHEN TAG IN ('CREATE FUNCTION', 'ALTER FUNCTION', 'ALTER ROUTINE', 'DROP FUNCTION', 'DROP ROUTINE', 'GRANT', 'REVOKE')
    EXECUTE FUNCTION cleave.await_turn_for_function();
    ALTER EVENT TRIGGER cleave_function ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_range ON ddl_command_start WHEN TAG IN ('ALTER SEQUENCE', 'ALTER TABLE') EXECUTE FUNCTION cleave.around_range_change();
    CREATE EVENT TRIGGER cleave_range_end ON ddl_command_end WHEN TAG IN ('ALTER SEQUENCE', 'ALTER TABLE') EXECUTE FUNCTION cleave.around_range_change();
    ALTER EVENT TRIGGER cleave_range ENABLE ALWAYS;
    ALTER EVENT TRIGGER cleave_range_end ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_detach ON ddl_command_start WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION cleave.open_before_detach();
    ALTER EVENT TRIGGER cleave_detach ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_role ON ddl_command_start WHEN TAG IN ('ALTER TABLE', 'CREATE INDEX') EXECUTE FUNCTION cleave.note_actor();
    ALTER EVENT TRIGGER cleave_role ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_rows ON ddl_command_start WHEN TAG IN ('ALTER TABLE', 'CREATE INDEX') EXECUTE FUNCTION cleave.before_row_check();
    ALTER EVENT TRIGGER cleave_rows ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_unbound ON ddl_command_end WHEN TAG IN ('CREATE INDEX', 'CREATE STATISTICS', 'CREATE TABLE', 'ALTER TABLE',
        'CREATE SCHEMA', 'CREATE FUNCTION', 'ALTER FUNCTION', 'ALTER ROUTINE') EXECUTE FUNCTION cleave.keep_actors();
    ALTER EVENT TRIGGER cleave_unbound ENABLE ALWAYS;
    CREATE EVENT TRIGGER cleave_watch_logins ON ddl_command_end WHEN TAG IN ('CREATE FUNCTION') EXECUTE FUNCTION cleave.follow_login_code();
    ALTER EVENT TRIGGER cleave_watch_logins ENABLE ALWAYS;
    PERFORM cleave.check_passes(ARRAY(SELECT oid FROM pg_proc));
    CREATE EVENT TRIGGER cleave_unopen ON ddl_command_end EXECUTE FUNCTION cleave.forget_after_ddl();
    ALTER EVENT TRIGGER cleave_unopen ENABLE ALWAYS;
    UPDATE cleave.catalog SET version = version + 1 WHERE polled IS NOT NULL; -- for DDL since the last poll
END $$;

-- Changes with any DDL that routers must know of, and not with temporary objects.
CREATE FUNCTION cleave.schema_digest() RETURNS numeric LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH schemas AS (
        SELECT oid, xmin FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'cleave')
    ), of_schemas (schema, written) AS (
        TABLE schemas
        UNION ALL SELECT connamespace, xmin FROM pg_constraint
        UNION ALL SELECT typnamespace, xmin FROM pg_type WHERE oid >= 16384
        UNION ALL SELECT pronamespace, xmin FROM pg_proc WHERE oid >= 16384
        UNION ALL SELECT oprnamespace, xmin FROM pg_operator WHERE oid >= 16384
    )
    SELECT coalesce(sum(hashtextextended(fact, 0)), 0) FROM (
        SELECT cleave.relation_facts(ARRAY(SELECT oid FROM pg_class WHERE relnamespace IN (SELECT oid FROM schemas)))
        UNION ALL SELECT written::text FROM of_schemas WHERE schema IN (SELECT oid FROM schemas)
    ) facts (fact)
$$;

-- Tells the routers of DDL since the last call, or hands that job to the event triggers if it can.
CREATE FUNCTION cleave.poll_ddl() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    digest numeric := cleave.schema_digest();
BEGIN
    IF cleave.is_superuser() THEN
        PERFORM cleave.watch_ddl();
    END IF;
    UPDATE cleave.catalog SET version = version + 1, polled = digest WHERE polled IS DISTINCT FROM digest;
END $$;

REVOKE ALL ON FUNCTION cleave.watch_ddl, cleave.schema_digest, cleave.poll_ddl FROM PUBLIC;

SELECT cleave.undo_default_privileges();
SELECT CASE WHEN cleave.is_superuser() THEN cleave.watch_ddl() ELSE cleave.poll_ddl() END;
