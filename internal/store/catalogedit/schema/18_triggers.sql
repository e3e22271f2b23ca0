-- Changes a table's triggers while it is being written.
--
-- CREATE, ALTER and DROP TRIGGER wait for every open writer, and hold all later ones meanwhile. PostgreSQL needs none of
-- that for its own safety, since each statement works from its own copy of the table's triggers. So these functions write
-- the catalog's rows, under the lock that CREATE INDEX CONCURRENTLY takes, and leave the caller the same duty that it has:
-- a transaction that already writes the table may go on with the old triggers, so wait it out before relying on the new.
--
-- The catalog's statistics lag while hundreds of triggers are added, so these functions insist on its indexes.

-- Keeps a move's steps out until the transaction ends. Each step takes this lock exclusively, before any other.
CREATE FUNCTION cleave.keep_steps_out() RETURNS void LANGUAGE sql
RETURN pg_advisory_xact_lock_shared(hashtextextended('cleave steps', 0));

-- The relations that the transaction has locked as DDL does, or else in any way.
CREATE FUNCTION cleave.locked_relations(for_ddl boolean DEFAULT true) RETURNS oid[] LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce(array_agg(DISTINCT relation), '{}') FROM pg_locks
    WHERE pid = pg_backend_pid() AND relation >= 16384 AND NOT (for_ddl AND mode IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'))
$$;

-- Shuts out DDL and vacuum, and no reader or writer.
CREATE FUNCTION cleave.lock_definition(rel regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (SELECT relkind FROM pg_class WHERE oid = rel) = 'm' THEN -- which LOCK refuses, and which has no such option
        PERFORM cleave.hush_capture(true), cleave.run_own_ddl(format('ALTER MATERIALIZED VIEW %s RESET (toast.fillfactor)', rel)), cleave.hush_capture(false);
    ELSE
        EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', rel);
    END IF;
END $$;

-- A trigger is created on this table, so that PostgreSQL writes its rows, and is then handed to its own.
CREATE TABLE cleave.mould ();

-- Creates cleave.shaped_mould, which has the named columns at the numbers that they have in the table, and no file.
CREATE FUNCTION cleave.shape_mould(rel regclass, columns name[]) RETURNS regclass LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('CREATE TABLE cleave.shaped_mould (%s) PARTITION BY LIST ((num_nulls(%I)))', (
        SELECT string_agg(CASE WHEN attname = ANY (columns)
            THEN format('%I %s %s', attname, format_type(atttypid, atttypmod), 'COLLATE ' || nullif(attcollation, 0)::regcollation)
            ELSE format('cleave_unused_%s int', attnum) END, ', ' ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = rel AND attnum BETWEEN 1 AND (
            SELECT max(attnum) FROM pg_attribute WHERE attrelid = rel AND attname = ANY (columns))), columns[1]);
    RETURN to_regclass('cleave.shaped_mould');
END $$;

-- Gives a table triggers, switched off, in place of any with the same names, and returns them. They are defined on cleave.mould,
-- or on cleave.shaped_mould if their conditions use columns. Partitions get their copies of row triggers.
CREATE FUNCTION cleave.add_triggers(rel regclass, definitions text, columns name[] DEFAULT '{}') RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
DECLARE
    mould  regclass;
    added  oid[];
    part   regclass;
    copies oid[];
BEGIN
    PERFORM cleave.lock_definition(rel), cleave.hush_capture(true);
    mould := CASE WHEN columns = '{}' THEN to_regclass('cleave.mould') ELSE cleave.shape_mould(rel, columns) END;
    EXECUTE definitions;
    added := ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid = mould);
    PERFORM cleave.remove_triggers(ARRAY(SELECT old.oid FROM pg_trigger new JOIN pg_trigger old USING (tgname) WHERE new.tgrelid = mould AND old.tgrelid = rel));
    UPDATE pg_trigger SET tgrelid = rel, tgenabled = 'D' WHERE oid = ANY (added);
    UPDATE pg_depend SET refobjid = rel WHERE ctid = ANY (ARRAY(
        SELECT d.ctid FROM unnest(added) t, LATERAL (SELECT ctid, * FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = t OFFSET 0) d
        WHERE refclassid = 'pg_class'::regclass AND refobjid = mould));
    IF columns <> '{}' THEN
        DROP TABLE cleave.shaped_mould;
    END IF;
    PERFORM cleave.hush_capture(false);
    FOR part IN SELECT inhrelid FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid AND c.relispartition
        WHERE inhparent = rel AND EXISTS (SELECT FROM pg_trigger t WHERE t.oid = ANY (added) AND t.tgtype & 1 = 1)
    LOOP
        copies := cleave.add_triggers(part, definitions, columns);
        UPDATE pg_trigger copy SET tgparentid = t.oid FROM pg_trigger t WHERE copy.oid = ANY (copies) AND t.oid = ANY (added) AND t.tgname = copy.tgname;
        DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = ANY (copies) AND refobjsubid > 0;
        INSERT INTO pg_depend (classid, objid, objsubid, refclassid, refobjid, refobjsubid, deptype)
        SELECT 'pg_trigger'::regclass, oid, 0, class, object, 0, kind FROM pg_trigger,
            LATERAL (VALUES ('pg_trigger'::regclass, tgparentid, 'P'::"char"), ('pg_class', tgrelid, 'S')) d (class, object, kind)
        WHERE oid = ANY (copies);
    END LOOP;
    RETURN added;
END $$;

-- Gives a table's triggers the conditions of their namesakes among the definitions. They keep their OIDs, so no writer need be shut out.
CREATE FUNCTION cleave.renew_conditions(rel regclass, definitions text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
    PERFORM cleave.lock_definition(rel), cleave.hush_capture(true);
    EXECUTE definitions;
    UPDATE pg_trigger t SET tgqual = new.tgqual FROM pg_trigger new WHERE new.tgrelid = to_regclass('cleave.mould') AND (t.tgrelid, t.tgname) = (rel, new.tgname);
    UPDATE pg_class SET relhastriggers = true WHERE oid = rel;
    PERFORM cleave.remove_triggers(ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid = to_regclass('cleave.mould'))), cleave.hush_capture(false);
END $$;

-- Sets pg_trigger.tgenabled. It is the write to pg_class that makes every backend read the table's triggers again.
CREATE FUNCTION cleave.switch_triggers(triggers oid[], state "char") RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
    PERFORM cleave.lock_definition(tgrelid) FROM pg_trigger WHERE oid = ANY (triggers) AND tgenabled <> state GROUP BY tgrelid;
    IF FOUND THEN
        WITH switched AS (UPDATE pg_trigger SET tgenabled = state WHERE oid = ANY (triggers) AND tgenabled <> state RETURNING tgrelid)
        UPDATE pg_class SET relhastriggers = true WHERE oid = ANY (ARRAY(TABLE switched));
    END IF;
END $$;

-- An AFTER trigger must have been off for every writer, or the caller must shut them out: one that a cascade has queued is
-- looked up again when it fires.
CREATE FUNCTION cleave.remove_triggers(triggers oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
BEGIN
    PERFORM cleave.lock_definition(tgrelid) FROM pg_trigger WHERE oid = ANY (triggers) GROUP BY tgrelid;
    IF FOUND THEN
        DELETE FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = ANY (triggers);
        DELETE FROM pg_description WHERE classoid = 'pg_trigger'::regclass AND objoid = ANY (triggers);
        WITH removed AS (DELETE FROM pg_trigger WHERE oid = ANY (triggers) RETURNING tgrelid)
        UPDATE pg_class SET relhastriggers = true WHERE oid = ANY (ARRAY(TABLE removed));
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.lock_definition, cleave.shape_mould, cleave.add_triggers, cleave.renew_conditions, cleave.switch_triggers, cleave.remove_triggers FROM PUBLIC;
