-- An outsider is a session whose locks on hot rows no queue hears of: one that passes no router, or a router's while its stored code
-- commits or runs dynamic SQL. See internal/hot/batch/watch.go.

-- Counts their draws from the sequences that a queue draws from, and their inserts into the tables that get those ids.
CREATE SEQUENCE cleave.last_insert;

CREATE FUNCTION cleave.last_insert() RETURNS bigint LANGUAGE sql SECURITY DEFINER
RETURN coalesce(pg_catalog.pg_sequence_last_value('cleave.last_insert'), 0);

-- It waits for any statement that is reading hot rows' last lockers and locking them, which thus finds this one's locks still held.
CREATE FUNCTION cleave.count_insert() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = 0 AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(1668050493, 1);
    PERFORM cleave.set_sequence('cleave.last_insert', cleave.last_insert() + 1, true);
    RAISE SQLSTATE 'CL021'; -- which lets go of the lock
EXCEPTION WHEN SQLSTATE 'CL021' THEN
    NULL;
END $$;

CREATE FUNCTION cleave.note_insert() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.count_insert();
    RETURN NULL;
END $$;

CREATE FUNCTION cleave.note_draw() RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.count_insert() WHERE NOT current_setting('transaction_read_only')::boolean
$$;

-- Has nextval count the outsiders' draws from the sequences among these relations, and says whether any is new. One that has no
-- transaction id has locked no row. The list is in the body, where no old snapshot can miss it. An identity column calls no function.
CREATE FUNCTION cleave.watch_draws(names text[]) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    wanted oid[] := ARRAY(SELECT rel::oid FROM unnest(names) name, to_regclass(name) rel WHERE (SELECT true FROM pg_sequence WHERE seqrelid = rel));
BEGIN
    IF wanted <@ (SELECT coalesce(watched, '{}') FROM cleave.nextval_body) THEN
        RETURN false;
    END IF;
    PERFORM cleave.keep_steps_out(), pg_advisory_xact_lock(hashtextextended('cleave plans', 0)), cleave.guard_setval(), cleave.add_helpers($ddl$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_watched(regclass, oid[]) RETURNS regclass LANGUAGE plpgsql STRICT AS $body$
        BEGIN
            IF (pg_catalog.current_setting('cleave.epochs', true) IS NULL AND pg_catalog.current_setting('cleave.relay', true) IS NULL
                    OR pg_catalog.current_setting('cleave.outsider', true) OPERATOR(pg_catalog.=) 'on')
                AND $1::pg_catalog.oid OPERATOR(pg_catalog.=) ANY ($2) AND pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL
                AND pg_catalog.to_regnamespace('cleave') IS NOT NULL
            THEN
                PERFORM cleave.note_draw();
            END IF;
            RETURN $1;
        END $body$ $ddl$);
    PERFORM cleave.write_nextval(fenced, ARRAY(SELECT seqrelid FROM pg_sequence WHERE seqrelid = ANY (watched || wanted)), extract(epoch FROM clock_timestamp())),
        cleave.replan() FROM cleave.nextval_body;
    RETURN true;
END $$;

-- The tables among these relations, those that have a column filled from one of the sequences, and all their partitions.
CREATE FUNCTION cleave.fed_tables(names text[]) RETURNS SETOF oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    SELECT DISTINCT c.oid FROM unnest(names) name, to_regclass(name) rel, LATERAL (
        SELECT rel::oid
        UNION ALL SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid, deptype) = ('pg_class'::regclass, rel, 'pg_class'::regclass, 'i')
        UNION ALL SELECT adrelid FROM pg_depend JOIN pg_attrdef a ON a.oid = objid
            WHERE (refclassid, refobjid, refobjsubid, classid) = ('pg_class'::regclass, rel, 0, 'pg_attrdef'::regclass)
    ) fed (root), LATERAL (SELECT root UNION ALL SELECT relid FROM pg_partition_tree(root)) part (oid),
        LATERAL (SELECT * FROM pg_class WHERE oid = part.oid OFFSET 0) c
    WHERE relkind IN ('r', 'p') AND relpersistence <> 't'
$$;

-- Gives those tables the trigger, and says whether any lacked it. It is internal, so that no dump has it. An update of a column that
-- gets ids counts as an insert. Waiting for deadlock_timeout is what cancels an autovacuum.
CREATE FUNCTION cleave.watch_inserts(names text[]) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '200ms' AS $$
DECLARE
    lacking oid[] := ARRAY(SELECT rel FROM cleave.fed_tables(names) rel
        WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname, tgenabled) = (rel, 'cleave_watch', 'A') OFFSET 0) ORDER BY 1);
    rel     oid;
    added   oid;
BEGIN
    FOREACH rel IN ARRAY lacking LOOP
        PERFORM set_config('deadlock_timeout', '10', true), cleave.keep_steps_out();
        IF EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (rel, 'cleave_watch')) THEN -- it has been off
            PERFORM cleave.count_insert();
        END IF;
        PERFORM cleave.run_own_ddl(format('SELECT cleave.add_triggers(%s::oid, %L)', rel, $trigger$
            CREATE TRIGGER cleave_watch AFTER INSERT OR UPDATE ON cleave.mould FOR EACH STATEMENT
            WHEN (current_setting('cleave.epochs', true) IS NULL AND current_setting('cleave.relay', true) IS NULL OR current_setting('cleave.outsider', true) = 'on')
            EXECUTE FUNCTION cleave.note_insert()$trigger$));
        UPDATE pg_trigger SET tgisinternal = true, tgattr = array_to_string(ARRAY(
            SELECT attnum FROM pg_attribute WHERE attrelid = rel AND attnum > 0 AND NOT attisdropped AND (attidentity <> ''
                OR pg_get_expr((SELECT adbin FROM pg_attrdef WHERE (adrelid, adnum) = (rel, attnum)), rel) ~ 'nextval')), ' ')::int2vector
        WHERE (tgrelid, tgname) = (rel, 'cleave_watch') RETURNING oid INTO added;
        PERFORM cleave.switch_triggers(ARRAY[added], 'A');
    END LOOP;
    RETURN CASE WHEN cleave.watch_draws(names) THEN true ELSE lacking <> '{}' END;
END $$;

-- The transactions that are writing those tables past the routers, or that may draw by a plan from before nextval's body. They are
-- among some that were, or any.
CREATE FUNCTION cleave.feeders(names text[], among text[]) RETURNS text[] LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()))
    SELECT ARRAY(SELECT DISTINCT virtualtransaction FROM locks
        WHERE (mode = 'RowExclusiveLock' AND relation IN (SELECT cleave.fed_tables(names)) OR mode IN ('RowExclusiveLock', 'RowShareLock') AND pid IN (
                SELECT pid FROM pg_stat_get_activity(NULL), cleave.nextval_body WHERE extract(epoch FROM xact_start) < since + 1 INTERSECT SELECT cleave.direct_clients()))
            AND (among IS NULL OR virtualtransaction = ANY (among))
            AND pid IN (SELECT pid FROM locks EXCEPT SELECT pid FROM locks WHERE locktype = 'advisory' AND classid = 1668052594)) -- a router's has this
$$;

REVOKE ALL ON FUNCTION cleave.count_insert, cleave.note_insert, cleave.watch_draws, cleave.fed_tables, cleave.watch_inserts, cleave.feeders FROM PUBLIC;

CREATE FUNCTION cleave.is_referenced(rel regclass) RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND (confrelid = rel OR confrelid IN (SELECT relid FROM pg_partition_tree(rel))))
$$;

-- A procedure that commits can report none of its locks in time. It calls this before and after, and leaves a note in between.
CREATE FUNCTION cleave.be_outsider(begins boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
    PERFORM set_config('cleave.outsider', CASE WHEN begins THEN 'on' ELSE '' END, false);
    IF begins THEN
        PERFORM pg_advisory_lock_shared(1668050493, 0);
    ELSE
        PERFORM pg_advisory_unlock_shared(1668050493, 0);
    END IF;
END $$;

-- Two calls give the same number only if no outsider can have drawn ids between them, and a key refers to the table. In any other
-- table no key's check can pass for a rival's lock, so anyone may be an outsider.
CREATE FUNCTION cleave.outsiders(token text, rel text) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    marked bigint := (SELECT since FROM cleave.marks WHERE (relation, decider) = (rel, '='));
BEGIN
    PERFORM cleave.require_token(token);
    IF marked IS NULL OR NOT cleave.is_referenced(rel::regclass) OR EXISTS (
        SELECT FROM pg_depend, LATERAL (SELECT * FROM pg_trigger WHERE oid = objid OFFSET 0) t
        WHERE (refclassid, refobjid, classid) = ('pg_proc'::regclass, 'cleave.note_insert'::regproc, 'pg_trigger'::regclass) AND tgenabled <> 'A')
    THEN
        RETURN hashtextextended(extract(epoch FROM clock_timestamp())::text, 0);
    END IF;
    RETURN hashtextextended(concat_ws('/', marked, cleave.last_insert(),
        (SELECT min(clock_timestamp()) FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid) = (1668050493, 0)),
        (SELECT number FROM cleave.disturbances WHERE name = decode('00', 'hex') || 'outsider'::bytea)), 0);
END $$;
