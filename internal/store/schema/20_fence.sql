-- The fence: who may write and read a group's tables in this store.
--
-- A snapshot can be older than a flip, so the checks read the sequence cleave.epoch_<group>, which no snapshot hides:
--
--      e   open: the store owns the group at epoch e
--     -e   frozen: the rows are complete as of epoch e, and nobody may write them
--      0   a placeholder: only the relay may read or write
--
-- Two advisory locks go with it. Writers hold (1668050481, group) shared from before the check until they end, and
-- the relay holds (1668050482, group). Whoever shuts either out takes that lock exclusively.

-- Says whether the session is cleave's own and has declared itself the relay.
CREATE FUNCTION cleave.is_relay() RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN coalesce(current_setting('cleave.relay', true) = 'on', false) AND pg_has_role(session_user, current_user, 'MEMBER');
END $$;

-- The value of cleave.ddl that is good for one transaction, or else for one connection. The application's own code can
-- read the setting while its DDL runs, so that must not be the key itself.
CREATE FUNCTION cleave.broadcast_proof(local boolean) RETURNS text LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
    RETURN (SELECT encode(sha256(convert_to(concat_ws(' ', local, pg_backend_pid(),
        extract(epoch FROM CASE WHEN local THEN CURRENT_TIMESTAMP ELSE (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid())) END), key), 'UTF8')), 'hex')
    FROM cleave.meta);
END $$;
REVOKE ALL ON FUNCTION cleave.broadcast_proof FROM PUBLIC;

-- Marks what follows, until cleave.ddl is cleared, as DDL that a router runs on every seeded store.
CREATE FUNCTION cleave.broadcast(given text, local boolean) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given);
    PERFORM cleave.keep_steps_out(), set_config('cleave.ddl', cleave.broadcast_proof(local), local);
END $$;

-- Without event triggers, this is also what makes routers load the catalog.
CREATE FUNCTION cleave.end_broadcast(given text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given), set_config('cleave.ddl', '', true), set_config('cleave.ran_ddl', '', true);
    UPDATE cleave.catalog SET version = version + 1 WHERE NOT cleave.is_watched() AND (SELECT first FROM cleave.meta);
END $$;

CREATE FUNCTION cleave.is_broadcast() RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    proof text := coalesce(current_setting('cleave.ddl', true), '');
BEGIN
    RETURN proof <> '' AND (proof = cleave.broadcast_proof(true) OR proof = cleave.broadcast_proof(false));
END $$;

-- Returns null for a group that the store has never heard of.
CREATE FUNCTION cleave.epoch(grp int) RETURNS bigint LANGUAGE sql
RETURN pg_sequence_last_value(to_regclass('cleave.epoch_' || grp::text));

CREATE FUNCTION cleave.refuse_use(grp int, what text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    store text := (SELECT store FROM cleave.meta);
    epoch bigint := coalesce(cleave.epoch(grp), 0);
    message text := CASE
        WHEN epoch > 0 THEN format('stale epoch: store "%s" owns %s at epoch %s', store, what, epoch)
        WHEN epoch < 0 THEN format('store "%s" is handing over %s', store, what)
        ELSE format('store "%s" does not own %s', store, what) END;
    hint text := 'Nothing was applied. Run the transaction again, through a cleave router.';
BEGIN
    PERFORM cleave.doom('CL001', message, hint);
END $$;

CREATE FUNCTION cleave.refuse(grp int) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.refuse_use(grp, coalesce((SELECT format('group "%s"', name) FROM cleave.groups WHERE id = grp), 'this table'));
END $$;

-- Admits the transaction as a writer of the group until it ends, and returns the epoch. A session without
-- cleave.epochs is a direct writer. A list that is too short comes from before the group's first epoch.
--
-- It runs as the caller, so every name is qualified against a hostile search_path.
CREATE FUNCTION cleave.enter(grp int) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    epochs pg_catalog.text := pg_catalog.current_setting('cleave.epochs', true);
    epoch  pg_catalog.int8;
BEGIN
    IF NOT pg_catalog.pg_try_advisory_xact_lock_shared(1668050481, grp) THEN
        PERFORM pg_catalog.pg_advisory_xact_lock_shared(1668050481, grp);
    END IF;
    epoch := cleave.epoch(grp);
    IF epoch IS NOT NULL AND epoch OPERATOR(pg_catalog.>) 0 AND (
        pg_catalog.split_part(epochs, ',', grp) OPERATOR(pg_catalog.=) epoch::pg_catalog.text
        OR pg_catalog.split_part(epochs, ',', grp) OPERATOR(pg_catalog.=) '' AND epoch OPERATOR(pg_catalog.=) 1 AND epochs OPERATOR(pg_catalog.<>) '')
    THEN
        RETURN epoch;
    ELSIF epoch OPERATOR(pg_catalog.>) 0 AND (epochs OPERATOR(pg_catalog.<>) '') IS NOT TRUE AND NOT cleave.follows(grp) THEN
        RETURN epoch;
    END IF;
    IF NOT cleave.is_ungrouped_here(grp) THEN
        PERFORM cleave.refuse(grp);
    END IF;
    RETURN 0;
END $$;

-- A member of pg_write_all_data can set any sequence, and no row. A router knows the owner from the rows, and a direct writer is held to them here.
CREATE FUNCTION cleave.follows(grp int) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN EXISTS (SELECT FROM cleave.authority WHERE group_id = grp AND state = 'follower');
END $$;

CREATE FUNCTION cleave.is_ungrouped_here(grp int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER
RETURN grp = 0 AND (SELECT first FROM cleave.meta);

-- Admits a write that is not the application's: the relay's to a copy that follows its owner, or a router's
-- TRUNCATE of an empty placeholder, which PostgreSQL demands when it truncates a table that the placeholder references.
CREATE FUNCTION cleave.admit_to_shell(grp int, operation text) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.is_relay() THEN
        PERFORM pg_advisory_xact_lock_shared(1668050482, grp);
        IF cleave.epoch(grp) IS DISTINCT FROM 0 THEN
            PERFORM cleave.refuse(grp);
        END IF;
        RETURN true;
    END IF;
    RETURN operation = 'TRUNCATE' AND cleave.is_broadcast() AND cleave.call_stack() ~ 'function cleave\.guard_[^\n]*$' -- and no trigger's
        AND NOT EXISTS (SELECT FROM cleave.authority WHERE group_id = grp AND (state <> 'follower' OR peer <> ''));
END $$;

-- Admits a statement on a guarded table, or raises CL001.
CREATE FUNCTION cleave.admit(grp int, operation text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('cleave.relay', true) OPERATOR(pg_catalog.=) 'on' OR operation OPERATOR(pg_catalog.=) 'TRUNCATE' THEN
        IF cleave.admit_to_shell(grp, operation) THEN
            RETURN true;
        END IF;
    END IF;
    RETURN cleave.enter(grp) IS NOT NULL;
END $$;

-- Creates cleave.guard_<group>, the statement trigger of the group's guarded tables and partitions. It has the
-- group's constants written in, which halves the cost of the usual case: a router's write at the right epoch. The
-- trim keeps a claim of zero or less from matching a store that is shut.
CREATE FUNCTION cleave.create_guard(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format($guard$
        CREATE OR REPLACE FUNCTION cleave.guard_%1$s() RETURNS trigger LANGUAGE plpgsql AS $body$
        BEGIN
            IF %2$s THEN
                RETURN NULL;
            ELSIF cleave.admit(%1$s, TG_OP) THEN
                RETURN NULL;
            END IF;
        END $body$
    $guard$, grp, CASE WHEN grp = 0 THEN 'false' ELSE format($usual$
        pg_catalog.current_setting('cleave.epochs', true) OPERATOR(pg_catalog.<>) ''
        AND pg_catalog.pg_try_advisory_xact_lock_shared(1668050481, %1$s)
        AND pg_catalog.pg_sequence_last_value('cleave.epoch_%1$s')::pg_catalog.text OPERATOR(pg_catalog.=)
            pg_catalog.ltrim(pg_catalog.split_part(pg_catalog.current_setting('cleave.epochs', true), ',', %1$s), '-0')
    $usual$, grp) END);
END $$;
REVOKE ALL ON FUNCTION cleave.create_guard FROM PUBLIC;
SELECT cleave.create_guard(0);

-- The last transaction that has opened a group here after a flip, which no snapshot hides.
CREATE SEQUENCE cleave.last_opening;
SELECT setval('cleave.last_opening', 1);

-- Says whether the transaction's snapshot is late enough to show all that the relay wrote before the store opened. One from an
-- earlier epoch may be from before the group left and came back, unless nothing has arrived here since.
CREATE FUNCTION cleave.sees_opening(grp int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER
RETURN EXISTS (SELECT FROM cleave.authority WHERE group_id = grp AND state <> 'follower' AND epoch = abs(cleave.epoch(grp)))
    OR pg_visible_in_snapshot(pg_sequence_last_value('cleave.last_opening')::text::xid8, pg_current_snapshot());

-- Says whether the backend is analyzing a table or building its indexes, both of which fold statistics expressions too.
CREATE FUNCTION cleave.is_maintaining() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_stat_clear_snapshot();
    RETURN EXISTS (
        SELECT FROM unnest('{ANALYZE,CREATE INDEX,CLUSTER}'::text[]) command, pg_stat_get_progress_info(command) p
        WHERE p.pid = pg_backend_pid());
END $$;

-- Says whether it is PostgreSQL that plans a scan of a placeholder, to build an index or to validate a foreign key, and not code
-- that would take the placeholder for the table. The stack's first frame is the statement that is being planned, if the client's is not.
-- A volatile function would show DETACH PARTITION its own half-made change.
CREATE FUNCTION cleave.plans_for_ddl(stack text) RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    child     text := substring(stack FROM '^SQL statement "SELECT fk\.[^\n]* FROM (?:ONLY )?("[^\n]*") fk (?:LEFT OUTER )?JOIN ');
    statement text := substring(split_part(stack, E'"\nPL/pgSQL function ', 1) FROM '^SQL statement "(.*)');
BEGIN
    IF stack = '' THEN
        RETURN cleave.is_broadcast() OR cleave.is_maintaining();
    ELSIF child IS NULL AND NOT cleave.is_router() AND pg_has_role(session_user, current_user, 'MEMBER') AND cleave.is_maintaining() THEN
        RETURN true; -- a copy's index may call a function that reads another copy
    ELSIF child IS NOT NULL THEN -- a router validates a key between stores, and the child's owner any other
        RETURN cleave.is_broadcast() OR cleave.is_router() AND NOT (SELECT cleave.owns(group_id) FROM cleave.placements WHERE relation = to_regclass(child));
    ELSIF statement ~* '(^|;)\s*analy[sz]e\M' AND cleave.is_router() AND NOT cleave.has_altered() THEN
        RETURN false; -- no other store would repeat it
    END IF;
    RETURN statement !~* '(^|;)(?!\s*($|;|(alter|create|drop|comment|grant|revoke|reindex|truncate|cluster|analy[sz]e)\M))|\mselect\M|\mas\M.*\m(table|execute|with)\M';
END $$;

-- Comes before ALTER TABLE, with each table that its name may mean.
CREATE FUNCTION cleave.begin_alter(given text, names text[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given), set_config('cleave.alters_shell', CASE WHEN bool_and(NOT cleave.owns(group_id)) THEN 'on' ELSE 'off' END, true)
    FROM unnest(names) name, LATERAL (SELECT group_id FROM cleave.placements WHERE relation = to_regclass(name) OFFSET 0) p;
END $$;

-- Says whether a router runs DDL on a table whose rows are another store's. PostgreSQL evaluates a new column's default
-- all the same, and what that reads here is of no account. No such plan may be used again.
CREATE FUNCTION cleave.alters_shell() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('cleave.alters_shell', true) = 'on' AND cleave.is_broadcast() THEN
        DISCARD PLANS;
        RETURN true;
    END IF;
    RETURN false;
END $$;

-- The read guard. Each guarded table has a statistics object on this call, and the planner folds it whenever it plans a
-- scan of the table, because it is declared immutable. It is not: cleave.drop_plans_on sees to that. A frozen copy is
-- for routers only, since no other client can tell whether the target has opened. Nor can a procedure that commits.
CREATE FUNCTION cleave.seal(grp int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF (cleave.epoch(grp) OPERATOR(pg_catalog.>) 0 OR cleave.epoch(grp) OPERATOR(pg_catalog.<) 0 AND cleave.is_router()
        AND (pg_catalog.current_setting('cleave.procedure', true) OPERATOR(pg_catalog.=) 'on') IS NOT TRUE) AND (
        pg_catalog.current_setting('transaction_isolation') OPERATOR(pg_catalog.=) 'read committed' OR cleave.sees_opening(grp))
    THEN
        RETURN grp;
    END IF;
    IF (cleave.is_relay() OR cleave.plans_ahead(cleave.call_stack()) OR cleave.plans_for_ddl(cleave.call_stack()) OR cleave.alters_shell() OR cleave.is_trial()) IS NOT TRUE THEN
        PERFORM cleave.refuse(grp);
    END IF;
    RETURN grp;
END $$;
