-- Who may use this schema. Its tables are private. A function that everyone may call has only its caller's rights,
-- demands the router's token, or tells a connection about itself. internal/store/fence tests that.

-- Members of pg_read_all_data and pg_write_all_data need no grant. Row security with no policy leaves them no row of a
-- table, and a view then acts with their rights. A sequence that holds a state gets a step that nextval cannot take.
CREATE FUNCTION cleave.shut_out_readers(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statement text := (SELECT CASE
            WHEN relkind IN ('r', 'p') AND NOT relrowsecurity THEN format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', oid::regclass)
            WHEN relkind = 'v' AND reloptions IS NULL THEN format('ALTER VIEW %s SET (security_invoker)', oid::regclass)
            WHEN relkind = 'S' AND relname ~ '^(era|last_\w+|schema_clock|any_fenced|epoch_\d+|outbox_\d+_slot)$'
                AND EXISTS (SELECT FROM pg_sequence WHERE seqrelid = oid AND seqincrement = 1) -- or an upgrade would wait for every writer
                THEN format('ALTER SEQUENCE %s INCREMENT 9223372036854775807 MAXVALUE 4611686018427387904', oid::regclass)
        END FROM pg_class WHERE oid = rel);
BEGIN
    IF statement IS NOT NULL THEN
        EXECUTE statement;
    END IF;
END $$;

-- Takes back what the database's default privileges have given out in this schema.
CREATE FUNCTION cleave.undo_default_privileges() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('REVOKE %s ON %s FROM %s', privilege_type, oid::regclass, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM pg_class, aclexplode(relacl) WHERE relnamespace = 'cleave'::regnamespace AND grantee <> relowner
            AND grantee IN (SELECT (aclexplode(defaclacl)).grantee FROM pg_default_acl WHERE defaclobjtype <> 'f')
            AND NOT (relname ~ '^(epoch_|schema_clock|any_fenced)' AND grantee = 0 AND privilege_type = 'SELECT')
        UNION
        SELECT format('REVOKE ALL ON ROUTINE %s FROM %s', oid::regprocedure, grantee::regrole)
        FROM pg_proc, aclexplode(proacl) WHERE pronamespace = 'cleave'::regnamespace AND grantee NOT IN (0, proowner)
        UNION
        SELECT format('REVOKE CREATE ON SCHEMA cleave FROM %s', CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
        FROM pg_namespace, aclexplode(nspacl) WHERE nspname = 'cleave' AND grantee <> nspowner AND privilege_type = 'CREATE'
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

CREATE FUNCTION cleave.keep_private() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_default_acl WHERE defaclnamespace <> 'cleave'::regnamespace)
        AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name = 'cleave')
    THEN
        PERFORM cleave.undo_default_privileges();
    END IF;
    PERFORM cleave.shut_out_readers(objid) FROM pg_event_trigger_ddl_commands() WHERE schema_name = 'cleave' AND classid = 'pg_class'::regclass;
END $$;

-- A name that no other connection has had or will have.
CREATE FUNCTION cleave.connection_name() RETURNS text LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT concat_ws(' ', 'connection', pid, extract(epoch FROM backend_start)) FROM pg_stat_get_activity(pg_backend_pid())
$$;

-- A router sets cleave.router to a digest of the connection's name and the store's key. The application can read it there,
-- and it is of no use anywhere else.
CREATE FUNCTION cleave.is_router() RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce(current_setting('cleave.router', true) = encode(sha256(convert_to(cleave.connection_name() || ' ' || key, 'UTF8')), 'hex'), false)
    FROM cleave.meta
$$;

-- Routers pass the token as a parameter, which a server that logs statements would log too.
CREATE FUNCTION cleave.hide_parameters() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM set_config(name, '0', false) FROM unnest('{log_parameter_max_length,auto_explain.log_parameter_max_length}'::text[]) name
    WHERE CASE WHEN current_setting(name, true) <> '0' THEN has_parameter_privilege(name, 'SET') AND cleave.is_router() END;
END $$;

-- Where that is not allowed, they pass it in the last four bytes of some NaNs.
CREATE FUNCTION cleave.unmask(masks float8[]) RETURNS text LANGUAGE sql STABLE
RETURN (SELECT string_agg(encode(substr(float8send(mask), 5), 'hex'), '' ORDER BY n) FROM unnest(masks) WITH ORDINALITY m (mask, n));
