-- Puts a direct client's setval, and during a flip its nextval, behind the fence.

-- The log's position at the last setval, after which a sequence may come to a value for the second time. See txn/draws.go.
CREATE SEQUENCE cleave.last_setval;

-- A direct client's setval enters the sequence's group as a write does. A router has cleave.confirm_uses do that.
CREATE FUNCTION cleave.admit_setval(seq regclass) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT (cleave.serves_router() OR cleave.is_relay()) THEN
        PERFORM cleave.enter(group_id) FROM cleave.placements_in(ARRAY[seq::oid]) WHERE kind = 'S' AND (guarded OR NOT cleave.owns(group_id));
    END IF;
    PERFORM cleave.set_sequence('cleave.last_setval', (pg_current_wal_insert_lsn() - '0/0')::bigint, true) FROM pg_class
    WHERE oid = seq AND relpersistence = 'p' AND relnamespace <> 'cleave'::regnamespace AND NOT current_setting('transaction_read_only')::boolean;
END $$;

-- What cleave.guard_setval has added to pg_catalog.
CREATE VIEW cleave.sequence_functions AS
SELECT oid FROM pg_proc WHERE proname IN ('cleave_setval', 'cleave_nextval', 'cleave_sequence') AND pronamespace = 'pg_catalog'::regnamespace;

-- Those may be called by whoever may call their namesakes. pg_dump leaves out privileges that are recorded as the initial ones.
-- No role depends on them.
CREATE FUNCTION cleave.mirror_privileges() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    twin record;
BEGIN
    FOR twin IN SELECT p.oid, namesake.proacl FROM cleave.sequence_functions JOIN pg_proc p USING (oid)
        LEFT JOIN pg_proc namesake ON namesake.oid < 16384 AND namesake.proname = substr(p.proname, 8)::name AND namesake.proargtypes = p.proargtypes
        LEFT JOIN pg_init_privs ON (objoid, classoid) = (p.oid, 'pg_proc'::regclass)
        WHERE (p.proacl::text, initprivs::text) IS DISTINCT FROM (namesake.proacl::text, namesake.proacl::text)
    LOOP
        UPDATE pg_proc SET proacl = twin.proacl WHERE oid = twin.oid;
        DELETE FROM pg_init_privs WHERE (objoid, classoid) = (twin.oid, 'pg_proc'::regclass);
        INSERT INTO pg_init_privs SELECT twin.oid, 'pg_proc'::regclass, 0, 'i', twin.proacl WHERE twin.proacl IS NOT NULL;
    END LOOP;
    DELETE FROM pg_shdepend WHERE classid = 'pg_proc'::regclass AND objid IN (TABLE cleave.sequence_functions)
        AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database());
END $$;

CREATE FUNCTION cleave.follow_grant() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.mirror_privileges() WHERE TG_TAG = 'DROP OWNED'
        OR EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type IN ('FUNCTION', 'ROUTINE'));
END $$;

-- setval has no hook. But the planner puts a function's body in place of its call if the catalog says that it is in SQL, built in
-- or not. So setval's two rows are given a body, which asks cleave.admit_setval first. What that body needs is in pg_catalog too and
-- belongs to the server's first user: no dump has it, and it goes on working if cleave's schema or user is dropped.
CREATE FUNCTION cleave.guard_setval() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF to_regproc('pg_catalog.cleave_sequence') IS NOT NULL OR NOT (cleave.is_superuser() AND EXISTS (SELECT FROM cleave.split)) THEN
        RETURN;
    END IF;
    PERFORM cleave.hush_capture(true), cleave.run_own_ddl($ddl$
        CREATE FUNCTION pg_catalog.cleave_setval(regclass, bigint) RETURNS bigint LANGUAGE internal STRICT AS 'setval_oid';
        CREATE FUNCTION pg_catalog.cleave_setval(regclass, bigint, boolean) RETURNS bigint LANGUAGE internal STRICT AS 'setval3_oid';
        CREATE FUNCTION pg_catalog.cleave_nextval(regclass) RETURNS bigint LANGUAGE internal STRICT AS 'nextval_oid';
        CREATE FUNCTION pg_catalog.cleave_sequence(regclass) RETURNS regclass LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $body$
        BEGIN
            IF to_regnamespace('cleave') IS NOT NULL AND to_regproc('cleave.admit_setval') IS NOT NULL THEN
                PERFORM cleave.admit_setval($1);
            END IF;
            RETURN $1;
        END $body$ $ddl$), cleave.hush_capture(false);
    UPDATE pg_proc SET proowner = 10 WHERE oid IN (TABLE cleave.sequence_functions);
    PERFORM cleave.mirror_privileges();
    UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql'),
        prosrc = format('SELECT pg_catalog.cleave_setval(pg_catalog.cleave_sequence($1), $2%s)', CASE pronargs WHEN 3 THEN ', $3' END)
    WHERE proname = 'setval' AND oid < 16384;
END $$;

-- A flip reads its sequences some time before it uses them up. Meanwhile nextval has such a body too.
CREATE FUNCTION cleave.guard_nextval(guard boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    body text := CASE WHEN guard THEN 'SELECT pg_catalog.cleave_nextval(pg_catalog.cleave_sequence($1))' ELSE 'nextval_oid' END;
BEGIN
    IF guard OR (SELECT prosrc <> body FROM pg_proc WHERE oid = 'nextval(regclass)'::regprocedure) THEN
        PERFORM cleave.drop_plans(); -- whose lock puts two groups' flips in order
        UPDATE pg_proc SET prosrc = body, prolang = (SELECT oid FROM pg_language WHERE lanname = CASE WHEN guard THEN 'sql' ELSE 'internal' END)
        WHERE oid = 'nextval(regclass)'::regprocedure AND prosrc <> body AND to_regproc('pg_catalog.cleave_sequence') IS NOT NULL
            AND guard = EXISTS (SELECT FROM cleave.authority WHERE state IN ('fenced', 'handed'));
    END IF;
END $$;

-- Comes before cleave is removed.
CREATE FUNCTION cleave.release_setval() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF to_regproc('pg_catalog.cleave_sequence') IS NOT NULL THEN
        UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'internal'), prosrc = CASE pronargs WHEN 2 THEN 'setval_oid' ELSE 'setval3_oid' END
        WHERE proname = 'setval' AND oid < 16384;
        PERFORM cleave.guard_nextval(false), cleave.run_own_ddl('DROP FUNCTION ' || string_agg(oid::regprocedure::text, ', ')) FROM cleave.sequence_functions;
    END IF;
END $$;

-- cleave's own setval, which passes that guard.
CREATE FUNCTION cleave.set_sequence(seq regclass, value bigint, called boolean) RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF to_regproc('pg_catalog.cleave_sequence') IS NULL THEN
        RETURN setval(seq, value, called);
    END IF;
    RETURN cleave_setval(seq, value, called);
END $$;

REVOKE ALL ON FUNCTION cleave.mirror_privileges, cleave.guard_setval, cleave.guard_nextval, cleave.release_setval, cleave.set_sequence FROM PUBLIC;
